# Replicas kept their old log after a forced recovery

**Found by** an independent tester of store nodes and their disks.

**How it showed.** After `shard recover`, a surviving cache served its old value, also after an erasure. Returning voters counted as durable without the later writes, which were lost when the third node stopped.

**Cause.** A forced recovery issues log indexes again, but a replica takes every index up to its commit index as matching.

**Fix.** When a replica first sees a roster's `forcedRecoveryEpoch` and is not a durable member on its recorded disk, it answers no peer. It is replaced by an empty one once it can serve no read and the new primary reaches it; until then a second recovery can still use it. A replica also ignores terms more than one above its roster's, so one with an outdated image cannot acknowledge the new primary. No format changes, so this works before `cluster upgrade`.

**Test.** `ForcedRecoveryTest.restartedReplicasDiscardTheLostLog` and `runningReplicasDiscardTheLostLog`.

**Cost.** A restarted node copies a shard that was ever recovered by force, instead of catching up from the log. After two quick changes of primary, a follower waits for its image.

**Not covered.** A copy of a voter's disk from before the recovery, put back while that same disk is in `durable` again, as when all nodes are stopped. That needs the recovery's term in the roster.
