# A Kafka node rejected valid records after its machine was suspended

**Found by** an independent tester of the core.

**Symptom.** After a suspension of over 5 minutes, current records were rejected as future-dated and checkpointed, without a gap.

**Cause.** Cluster time advances on the monotonic clock, so it lags by the suspension until the next reply of a node.

**Fix.** A time counts as too far ahead only if the wall clock agrees. While they disagree, `RecordClock` waits.

**Test.** `RecordDecoderTest.currentTimeWaitsForAClusterTimeThatMissedASuspension`, and the tester's script.

**Cost.** It caused [fast-wall-clock-stalls-ingestion](fast-wall-clock-stalls-ingestion.md).
