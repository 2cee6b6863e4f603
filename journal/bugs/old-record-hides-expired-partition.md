# One old record hid the expired records of another partition

**Found by** an independent tester of the Kafka connector.

**Symptom.** Retention deleted records of a busy partition between a load and the first node's start. A quiet partition still had a record from before the load. There was no gap, and a rollback served outdated values.

**Cause.** The first watermark was the oldest first record of all partitions. That is right for the lag, but the registry also took it as the time from which the topic was complete.

**Fix.** The node states the latest first record of the partitions that do not start at offset 0, as a marker in its checkpoints. The registry covers the time from that on.

**Test.** `KafkaEndToEndTest.recordsThatExpiredSinceALoadAreAGapDespiteAnOlderPartition`.

**Cost.** A quiet partition whose old records have all expired is now a gap at a first start after a load, as the broker does not tell their age.
