# A repair counted as a stream if the export had an event after its as-of time

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** One push of an old event made a `STALE` source current, or a complete one `INCOMPLETE`.

**Cause.** The [check for newer events](push-hides-overdue-load.md) compared the source's newest event with the load's as-of time, and so counted the load's own events.

**Fix.** The baseline keeps the newest loaded event time, and only a later event shows a stream.

**Test.** `EventSourceTest.repairIsNoProgressAfterALoadWithAnEventAfterItsAsOfTime`. `EventCoverageOracleTest` did not find it with such exports either, so it is unchanged.

**Cost.** One stored field, which is absent until the first load after the upgrade.
