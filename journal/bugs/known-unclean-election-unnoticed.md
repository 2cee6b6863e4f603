# An ingest node that was cut off with a deposed leader kept its watermark moving

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** A rollback passed the gate, although the new leader had acknowledged a later record.

**Cause.** Only the in-sync replicas of the outdated metadata were asked, and the deposed leader was the only one.

**Fix.** A leader with a replica out of sync must answer `DescribeQuorum`, which it forwards to the controller. Asking all replicas was rejected: one dead broker would hold the watermark. So was the topic's setting, because an operator can force an unclean election.

**Test.** `LeaderVerifierTest.leaderWithAReplicaOutOfSyncMustReachTheController`.

**Cost.** One more request for each such leader and sample. Brokers under ZooKeeper cannot be asked, and behave as before.
