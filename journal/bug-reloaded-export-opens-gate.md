# Reloading an export shortens a session's silence, and opens the gate

**Found by** `OldSnapshotContinuityTest` at the seeds 1297 and 1391. CI runs 150 seeds.

**Symptom.** A session without positions is silent for longer than `max_lag`, and the gate refuses a rollback. After a reload of an earlier export, which brings no new record, it passes.

**Cause.** A snapshot shortens a silence if it was loaded before the silence ended. `InputState.listGapsSince` infers that from `fullLoadMicros`, which each later load raises and an older export lowers.

**Test.** `OldSnapshotContinuityTest.reloadingAnExportDoesNotShortenASilence` and the test after it, expected to fail.
