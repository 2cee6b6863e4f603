# A write that the next primary committed was dated too early

**Found by** the fix of [unobserved-stall-backdates-write](unobserved-stall-backdates-write.md), as its limit. 0.4.0 has it too.

**Symptom.** A write stalled, and its primary failed. Labels before the takeover got its value, which no read had returned yet.

**Cause.** A new primary cannot tell whether its predecessor had committed the last entry: after every restart that entry counts as uncommitted. The history dated it by its creation.

**Fix.** Each entry already names the commit index at its creation. If that precedes its predecessor, the time at which the predecessor became visible is unknown. This also covers a decision that no witness confirmed. `ChangeReader` then adds the latest possible time: the primary's own commit, the next entry that has a time, or the present. The history saves it as an `UndatedCommit`, and the entry's keys are `INCOMPLETE` in between. The log's format is unchanged.

**Rejected.** Dating the entry at the takeover would postdate writes that had been served for hours. A gap with a new scan would read every table of a shard after each failover.

**Limit.** If the successor knows of the commit, the entry keeps its own time. That is early only if the history node was down too, and by a second or more only if the primary failed in the tick between the end of a stall and the entry that records it.

**Test.** `ChangeTimeTest.writeThatOutlastsItsPrimaryIsUndatedUntilTheTakeover` and `ShardFollowerTest`. The former replaces a test that expected the takeover as the write's only time, which would postdate it after a restart.

**Cost.** One field in the changes of a shard, and a new kind of block in a history's segment table.
