# The checker expected a rollback to return to a route that it had left

**Found by** the simulator, in 2 of about 1,200 seeds with a lasting cut, whose operators make more calls.

**How it showed.** A violation of P5: after two rollbacks, an inactive manifest was served other generations than the checker expected.

**Cause.** The registry was right. `RouteModel` still had the rule that `rollback-returns-to-left-canary-route.md` replaced, by which only active routes were abandoned.

**Fix.** The model abandons inactive routes too, as `docs/rollouts.md` promises. It still expects exactly one route, so it now reports that bug in a cluster below version 3.

**Test.** `HistoryCheckerTest.expectsRollbackToPassAnAbandonedRouteOfAnInactiveManifest`. Both seeds then passed. 1,000 seeds without faults and with an operator's call every 15 to 60 ms made 5,413 rollbacks, and the model agreed with all reads.

**Cost.** None.
