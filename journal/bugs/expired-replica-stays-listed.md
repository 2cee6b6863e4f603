# A delayed replica that was cut off from the voters stayed listed

**Found by** an independent test of large clusters.

**Symptom.** With one replica that reached only the registry and the clients, every read failed for the whole cut, and `status` showed a healthy cluster.

**Cause.** A replica reported that it served from its first snapshot on, whether or not its closure had expired.

**Fix.** It reports 2 s of expiry, and the registry unlists it, which makes its shards under-replicated. If most replicas of a large cluster lag, they stay listed: after an outage of the voters, every read would otherwise go to them until the next sample.

**Test.** `CellAvailabilityTest.replicaThatIsCutFromTheVotersIsUnlistedUntilItReturns`, `CachePlacementTest.laggingReplicasAreUnlistedUnlessMostLag`.

**Cost.** A field in the node's status. A replica that returns is read again up to 2 s later.
