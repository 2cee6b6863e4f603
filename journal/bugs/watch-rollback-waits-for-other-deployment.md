# An automatic rollback waits 20 s for another deployment

**Found by** an independent test of watches.

**How it showed.** One deployment of a promotion was refused by rule 4, and the healthy one was rolled back after 22 s instead of 2 s.

**Cause.** The deployments of an epoch shared one wait, and nothing was committed before its end.

**Fix.** `WatchRollbacks` commits as soon as any deployment passes. Those that are only behind wait in the next attempt.

**Test.** `WatchCrossingTest.rollbackDoesNotWaitForTheTargetOfAnotherDeployment`.

**Cost.** None.
