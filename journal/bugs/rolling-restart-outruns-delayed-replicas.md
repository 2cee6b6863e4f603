# The documented rolling restart emptied the whole reserve

**Found by** an independent test of large clusters.

**Symptom.** Each restarted replica was healthy, and no shard under-replicated, while it held no row. Reads failed for 8 s once all three nodes of the reserve were empty.

**Cause.** Only voters counted for `under_replicated_count`, and clients could not reach the voters.

**Fix.** A delayed shard is under-replicated until every replica of its target is listed. Clients also [fall back to the voters](cells-without-holder-fail-reads.md).
A replica now copies during its warm-up. Before, it requested chunks and dropped them, which held the donors' transfer slots.

**Test.** `CellAvailabilityTest.shardIsUnderReplicatedUntilARestartedReplicaHasItsRows`.

**Cost.** A rolling restart waits for each replica's copy. Shards also count as under-replicated while an added node copies them.
