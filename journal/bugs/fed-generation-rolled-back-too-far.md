# A data rollback took a fed generation past its own load

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** After loads of `stats@2`, `stats@1` and `stats@2`, the rollback of the last gave `stats@1` the first load.

**Cause.** `RollbackTargets` gave each fed generation the target number of the source. The history checker expected the same.

**Fix.** A fed generation follows its own chain of replaced versions, past the undone loads only. A rollback to a version that an earlier rollback
left moves it only if it serves the same version as the source, or the one that undoing the target would give it. The old rule remains below cluster
version 3, for the replay of logs.

**Test.** Three tests in `DataChangeTargetTest`. `VersionTimeline` now checks the exact version of a fed generation, also for target 0.

**Cost.** None.
