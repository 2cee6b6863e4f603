# Bug: data-rollback-to-empty-ends-lag

**Found by** an independent tester of the rollback gate.

**Symptom.** Rolling back a source's only load ended its lag, and a deployment was rolled back onto the empty source.

**Cause.** With no progress left, the source counted as never written.

**Fix.** The moment of its first progress stays, so it lags once that is older than `max_lag`.

**Test.** `DataVersionContinuityTest.rollbackOfTheOnlyLoadDoesNotEndTheLag`.

**Cost.** From cluster version 3 on, the next load is not a first load, so it must be current.
