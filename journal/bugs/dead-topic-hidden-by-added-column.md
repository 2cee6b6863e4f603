# Bug: dead-topic-hidden-by-added-column

**Found by** an independent tester of the rollback gate.

**Symptom.** One of two topics moved to a generation with an added column. The other topic's node died, and the source never lagged.

**Cause.** Any progress of a feeder counted as a takeover of all older sessions.

**Fix.** Each Kafka partition is an input with its own watermark, whatever the writer's name.

**Test.** `InputContinuityTest.feederOfOneTopicDoesNotHideAnotherTopic`.

**Cost.** See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
