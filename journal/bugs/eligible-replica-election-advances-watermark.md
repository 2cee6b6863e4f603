# A leader that was its only in-sync replica advanced the watermark

**Found by** an independent tester of the clients and connectors.

**Symptom.** A Kafka leader lost its followers, and then the controller, which elected a former follower. 4 of 16 nodes missed the new leader's records with a current watermark, and a rollback passed.

**Cause.** [The check of leaders](isolated-broker-advances-watermark.md) asked only the in-sync replicas. Below `min.insync.replicas`, Kafka 4 can also elect a former one without an unclean election.

**Fix.** Below that minimum, or if it is unknown, all replicas must confirm the leader.

**Test.** `LeaderVerifierTest.eligibleReplicaOutsideTheInSyncSetExposesADeposedLeader`.

**Cost.** A request for the topic's configuration for each sample. The watermark waits while a partition is below its minimum and has an unreachable replica, or, if the principal may not describe the configuration, while any replica is unreachable.
