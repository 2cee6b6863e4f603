# A merge load of one event makes an overdue event source current (open)

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** Five hours after the last export, a load of one event without `--complete-since` turned `STALE` into `PRESENT`.

**Cause.** Such a load counts as a delivery of the input `push`, whose pauses within `max_lag` are no gaps.

**Open.** No fix was built. A job that states its first period and then loads each new file without `--complete-since` sends the registry the same requests. Treating them as [repairs](push-hides-overdue-load.md) would leave its source `STALE` for good.

**Test.** `EventSourceTest.mergeLoadOfOneEventDoesNotAdvanceTheWatermarkOfALoadedSource` is expected to fail.
