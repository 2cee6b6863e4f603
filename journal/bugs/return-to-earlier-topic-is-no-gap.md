# A return to an earlier `--topic` was no gap

**Found by** an independent tester of the Kafka connector.

**Symptom.** An unread record of the abandoned topic was lost, and a rollback passed.

**Cause.** The writer still had positions of the earlier topic, so the node took the start for an ordinary resumption.

**Fix.** Only the positions of the last checkpoint have created-time bases. If those belong to another topic, the node reports the change.

**Test.** `KafkaRecordLossEndToEndTest.returnToAnEarlierTopicIsAGap`.

**Cost.** None.
