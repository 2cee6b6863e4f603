# A stall that the history node did not see backdated a write

**Found by** the fix of `history-backdates-stalled-write`, as its limit.

**Symptom.** A write waited out the loss of two voters while the history node was down. Labels in that time got its value, which no read had returned yet.

**Cause.** The log held only the time at which an entry was created.

**Fix.** Each entry records how long its predecessor waited for its decision, in four bytes of the header that format 2 left at 0. If that was a second or more and no entry follows within a tick, the primary appends an empty one. `ChangeReader` looks one entry ahead.

**Tried and rejected.** Notes in the primary's memory failed, because the registry moves the primary 6 s after the voters return. A timed entry before the decision would add a round to the stalled write itself, and to every write of a slow disk. An empty entry after 250 ms gave slow disks more syncs, and changed the course of `ImportRetransmissionTest`.

**Test.** `ChangeTimeTest.stalledWriteIsDatedAtItsCommitWithoutAPoll`, from memory and from a successor's disk.

**Cost.** One empty entry after a stall of a second in an idle shard, and one more read from the disk for each page of a history node that is behind.

**What remains.** [A change of the primary](failover-backdates-write.md) before the decision.
