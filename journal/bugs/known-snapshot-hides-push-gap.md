# A snapshot from before the end of a push gap ended it

**Found by** the list of known limits, reproduced by an independent test.

**Symptom.** An update between the snapshot and the next push was not served, and the rollback passed.

**Cause.** Every push stated the `max_lag` before it.

**Fix.** A push that ends a gap states only its own time. If a current snapshot was loaded before the push, there was no gap, so rare repairs beside nightly loads still pass.

**Test.** `UnprovedProgressTest.snapshotMustReachThePushThatEndedAGap`. `ContinuityOracleTest` now demands that refusal.

**Cost.** One new stored field.
