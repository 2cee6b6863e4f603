# Bug: late-session-passes-gate

**Found by** an independent tester of the rollback gate.

**Symptom.** A session with a watermark an hour old passed the gate for `max_lag` after each graceful restart.

**Cause.** Lag was measured from the session's opening.

**Fix.** An input lags from its watermark. Opening never resets it.

**Test.** `InputContinuityTest.reopeningDoesNotResetTheLagOfAWatermark`.

**Cost.** A new input with a backlog makes the source lag at once. See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
