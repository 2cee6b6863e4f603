# Bug: feeder-hides-dead-session

**Found by** an independent tester of the rollback gate.

**Symptom.** A session of `old@1` was dead for four times `max_lag` while another writer had moved to `old@2`. The rollback passed and served outdated values.

**Cause.** Any progress of a feeder counted as a takeover of all older sessions.

**Fix.** Each input lags by its own watermark, which only a writer of that input advances.

**Test.** `InputContinuityTest.feederPushesDoNotHideADeadSession`.

**Cost.** See [delivered positions](../delivered-positions.md) for the mechanism and its cost.
