# A deposed Kafka leader advanced the watermark

**Found by** an independent tester of the connectors.

**Symptom.** A leader was cut off from its cluster but not from the node. The node missed the new leader's records for minutes, its source stayed continuous, and a rollback passed.

**Cause.** Such a leader goes on answering with its old end offset, which the node took as proof that no later record exists.

**Fix.** After each sample, `LeaderVerifier` asks every in-sync replica for the leader epochs. A later epoch discards the sample and reconnects both clients through that replica's brokers. While a replica is silent, the node reads on, but the watermark waits.

**Test.** `LeaderVerifierTest`, against a mock of a broker. No test in the project cuts a real one; the tester's script with three brokers now serves the new leader's rows.

**Cost.** A metadata request to each broker for each sample, through Kafka's internal `NetworkClient`. The node must reach followers too, and a silent one delays each sample by up to 1 s.
An unclean election is not noticed while all former in-sync replicas are cut off together.
