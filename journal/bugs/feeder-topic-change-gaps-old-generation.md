# A wrong `--topic` of the second node gave the old generation a gap

**Found by** an independent tester of the Kafka connector.

**Symptom.** The node of an added column was started on an empty topic, and then on the right one. Rollbacks to the old generation were refused, although its own node had read everything. 0.2.0 allowed them.

**Cause.** Each partition of a feeder becomes an input of the generations that it feeds, and leaving a topic is a loss.

**Fix.** A fed generation forgets a partition that only the feeder has read and that never had a record, if the feeder moves to the inputs of that generation's own open writers. After a topic with records the gap remains, as those rows were fed too.

**Test.** `InputContinuityTest.feederThatLeavesAnEmptyTopicForThatOfTheOldWriterLeavesNoGap`.

**Cost.** None.
