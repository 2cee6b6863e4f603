# The console shows "ready" beside a tripped watch

**Found by** an independent test of the console.

**How it showed.** A watch had found 100% missing values, the gate refused its rollback, and the deployment was green.

**Cause.** The health ignored the watch.

**Fix.** `ROLLING_BACK` and `ROLLBACK_REFUSED` make a deployment failing, and an inconclusive watch degraded.

**Test.** `ConsoleEndToEndTest.deploymentWhoseWatchHasTrippedIsFailing`.

**Cost.** None.
