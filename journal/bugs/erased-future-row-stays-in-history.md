# An erased row that is dated in the future stays in the history

**Open.** 0.4.0 has it too.

**Found by** an independent test of erasures in the history.

**Symptom.** A producer whose clock was ahead wrote a row. Its source was retired, and the key was erased before the row's time. The erasure was `PURGED`, but `training-set --history` still returned the row.

**Cause.** `ErasureStatusQuery.findLatestRowMicros` dates an erasure only by the shards of live sources. `ErasureFilter.filterRows` compares only the row's own time with that date, although its commit came earlier.

**Suggested fix.** Also erase a row whose commit, or the end of whose scan, is not after the erasure. Imported erasures need the present rule. Not tried, for lack of time.

**Test.** `FileMaintainerTest.purgeRemovesAnEarlierCommitWhoseRowIsDatedAfterTheErasure`, expected to fail.
