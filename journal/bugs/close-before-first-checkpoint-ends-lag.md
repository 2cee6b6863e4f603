# A session that closes before its first checkpoint ends its lag

**Found by** an independent tester of the Kafka connector.

**Symptom.** A task failed before its first checkpoint and closed its session with its own token. The source stopped lagging, and a rollback passed.

**Cause.** A session has inputs only after a checkpoint, and only open sessions lag without one.

**Fix.** Such a close leaves a placeholder input, which lags from the session's opening. A checkpoint with positions or a close with token 0 removes it. A checkpoint without positions turns it into a gap.

**Test.** `InputContinuityTest.lateSessionWithoutACheckpointStillLagsAfterItsOwnClose` and `tokenZeroEndsTheLagOfASessionThatClosedWithoutACheckpoint`.

**Cost.** A job that runs for longer than `max_lag` must checkpoint before it closes.
