# A reconciliation load made a pushed source's windows `INCOMPLETE`

**Found by** an independent test of the gate's fixes.

**Symptom.** A load that repeated a recent period moved the start of the history forward.

**Cause.** The first fix of [push-joins-separate-loads](push-joins-separate-loads.md) took all undeclared pushes for repairs.

**Fix.** They join two periods if they resumed within `max_idle` of the first, and before the second began. Two repairs at just those times still pass for a stream.

**Test.** `EventSourceTest.streamOfUndeclaredPushesJoinsTwoLoadedPeriods` and `singlePushJoinsNoPeriodsEvenWithinMaxIdle`.

**Cost.** None.
