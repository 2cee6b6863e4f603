# A repeated `shard recover` discarded the last replica

**Found** as a lead, and reproduced by a developer on real processes.

**How it showed.** A shard was recovered from its last replica, whose node stopped before it was copied. The repeated command reported that the shard restarts empty. When the node returned, it discarded its rows: 111 of 600 keys were `NOT_FOUND`.

**Cause.** The command considers only live members, also when the shard's only replica could resume without any loss.

**Fix.** From cluster version 3, it is refused while a recovered shard's only voter is down.

**Test.** `RosterChangeTest.repeatedRecoveryWaitsForTheNodeOfTheOnlyReplica`.

**Cost.** If that disk is lost too, the operator must first start the node with an empty directory.

**Not covered.** A first recovery still discards the replicas of nodes that are down, as documented.
