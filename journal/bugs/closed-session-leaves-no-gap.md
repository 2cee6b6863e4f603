# Bug: closed-session-leaves-no-gap

**Found by** an independent tester of the rollback gate.

**Symptom.** A dead session was closed and started again without positions, which left neither lag nor gap.

**Cause.** The silence was measured from the new session's opening.

**Fix.** The input outlasts the close, so its next checkpoint records the silence. Only token 0 ends an input that lags.

**Test.** `InputContinuityTest.closedWriterThatResumesWithoutPositionsLeavesAGap`.

**Cost.** A job without positions that runs less often than `max_lag` under one writer name leaves a gap. See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
