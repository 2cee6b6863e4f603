# The history checker dates a retention's floor too early

**Found by** the simulator, in seed 140004912 at 43518751.

**Symptom.** A correct load is reported as sealed below an earlier retention's floor.

**Cause.** The call that lengthened the retention took 17 s, and the floor can date from any time within it. The first load of the unwritten source may therefore have removed it, but the checker uses only the start of the call.

**Fix.** `RetentionTimeline.addFirstLoad` uses the end of the call. With that class replaced, the seed passes at 43518751.

**Test.** `DataCheckerTest.firstLoadRemovesAFloorThatItMayPrecede`, which failed before the fix. `reportsSnapshotFromBeforeTheFloorOfAnEarlierRetention` expected the false violation, and now writes a row first.
