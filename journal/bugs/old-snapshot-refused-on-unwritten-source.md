# An old snapshot was refused for a source that had never been written

**Found by** the developers, when they reran [rollback-undoes-correction-after-longer-retention](rollback-undoes-correction-after-longer-retention.md).

**Symptom.** After a longer retention, the first load of a source was refused because "an earlier retention removed" writes.

**Cause.** The floor was kept whether or not the source had had a write.

**Fix.** The start of a source's first replace load removes a floor that it precedes, if all shards report that no generation of the source has had one.

**Test.** `DataChangeTargetTest.loadMayPrecedeAnEarlierRetentionIfTheSourceWasNeverWritten` and `writeOfAFeederKeepsTheFloorOfAnEarlierRetention`. The test of the refusal used an unwritten source, and now writes a row first.

**Cost.** A source from before cluster version 3, a restored one, and one with a retired generation count as written. A first write below the floor that races with the start of the load is still ignored, and counted as superseded.

**Failed attempt.** At first any load of an unwritten source removed the floor. Simulator seed 33 then reported a later load that was sealed below it, although the source had had no write when the floor went.
Now only a load that needs it removes the floor. The history checker exempts that case: the first load, dated before the floor, and begun before any acknowledged write.
