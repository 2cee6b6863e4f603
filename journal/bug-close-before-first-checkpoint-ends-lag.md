# A session that closes before its first checkpoint ends its lag (open)

**Found by** an independent tester of the Kafka connector.

**Symptom.** A task failed before its first checkpoint and closed its session with its own token. The source stopped lagging, and a rollback passed.

**Cause.** A session has inputs only after a checkpoint, and only open sessions lag without one.

**Fix.** None yet. An input without positions, created at the close, would turn the task's ordinary restart with positions into a gap, so the test also requires that this restart leaves none.

**Test.** `InputContinuityTest.lateSessionWithoutACheckpointStillLagsAfterItsOwnClose` is expected to fail.

**Cost.** None.
