# An erased row that was dated in the future stayed in the history

**Found by** an independent test of erasures in the history. 0.4.0 has it too.

**Symptom.** A producer whose clock was ahead wrote a row. Its source was retired, and the key was erased before the row's time. The erasure was `PURGED`, but `training-set --history` still returned the row.

**Cause.** An erasure is dated after the rows that the shards hold, and the history compared only a row's own time with that date. It also has rows that no shard holds: those of retired sources, and of logs that a reshard or `shard recover` has replaced.

**Fix.** `ErasureFilter` erases every row of a segment that had ended by the erasure's time, and nulls its key columns likewise. The index gives an upper bound of that end.

**Rejected.** Erasing each row that was committed by the erasure's time. That time can be 5 minutes ahead, and shards serve the later-dated rows that arrive meanwhile.

**Test.** `FileMaintainerTest`: `purgeRemovesARowOfARetiredSource...`, `purgeRemovesAFutureRowOnlyIfItsStreamEnded...`, and `purgeKeepsAFutureRowThatAShardStillServes` for the other direction.

**Limits.** The purge uses the streams that the node has seen end. One that starts after both a `shard recover` and the erasure may purge first; erase the key again then, as for a key that 0.4.0 left behind.
