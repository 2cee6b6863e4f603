# A reshard sent the delayed replicas more than their links carry

**Found by** an independent test of large clusters.

**Symptom.** During a reshard from 6 to 24 shards on links of 100 Mbit/s, no read was answered for 10 to 16 s.

**Cause.** `PublicationPacer` never went below 1 MiB/s for each shard, so the closures of the old shards queued and expired. It also sped up when the polls were too late to arrive. Clients could not reach the voters.

**Fix.** Shards that use their whole rate, and the new shards of a reshard, share that floor, and their entries shrink with the rate. A silent replica counts as lagging. Clients [fall back to the voters](cells-without-holder-fail-reads.md).

**Test.** `PublicationPacerTest`, `CellAvailabilityTest.reshardThatFillsTheLinksOfTheReplicasEndsAndFailsNoRead`.

**What remains.** Replicas that join the new shards late fetch up to 512 KiB for each shard at once. On simulated links of 2 MiB/s that still expired their closures for seconds, and the voters answered meanwhile.
Sending that catch-up through the window of source copies was rejected: a replica with a round trip above 75 ms could never overtake the writes.

**Cost.** A reshard into delayed shards starts at 1 MiB/s, and doubles its rate about every 1.2 s.
