# A waiting shard kept the whole log of its node

**Found by** an independent tester.

**How it showed.** After a power loss, a node with shards that lacked a majority grew by every byte written to its other shards.

**Cause.** A checkpoint covers only committed entries, so an uncommitted one stayed in its old segment.

**Fix.** A due shard with nothing to checkpoint moves its uncommitted entries to the end of the log. The copies take effect together, with one later record.

**Test.** `WaitingShardLogTest`, whose image now has cluster version 3, and `TornFileTest.moveThatIsTornAnywhereKeepsEveryEntry`.

**Cost.** Two new record types, which 0.2.0 cannot read, so the fix acts from cluster version 3 on.

**Rejected.** Appending the entries again: the first discards the others, and a crash before the last would lose acknowledged entries.
