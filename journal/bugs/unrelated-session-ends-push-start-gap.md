# An unrelated session ended the start gap of pushes

**Found by** an independent tester of the gate's fixes.

**Symptom.** Pushes began an hour after the export. A job checkpointed position 0 once, and the gap ended.

**Cause.** Every input from position 0 counted as a replay of the pushed updates.

**Fix.** A session's own partition counts only with a stated time, and its eviction ends no such gap. A Kafka topic still counts, because pushes carry no identity by which to tell that it has other updates. For the same reason, pushes that follow any session are taken to continue it.

**Test.** `UnknownStartContinuityTest.sessionEndsTheStartGapOfPushesOnlyWithAStatedTime`.
