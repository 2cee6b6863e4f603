# Reads failed while no delayed replica held their source

**Found by** an independent test of large clusters.

**Symptom.** After the reserve was killed or drained, reads without a deployment failed until a dissolved cell had copied every source. The voters held every row.

**Cause.** Clients did not learn a delayed shard's voters while any replica was listed.

**Fix.** `ShardLocation.fallbackReaders` names them, and `ReaderSelector` asks them last. `VoterReadQueue` and `VoterBackoff` keep those reads from delaying polls. See [the decision](../voters-as-fallback.md).

**Test.** `CellAvailabilityTest.votersAnswerUntilTheReserveIsReplaced` and `noReadFailsWhileTheVotersAreHealthy`, `VoterFallbackTest`, `VoterReadQueueTest`.

**Cost.** A field in the clients' topology. Clients of 0.4.0 ignore it, so they still fail in this case.
