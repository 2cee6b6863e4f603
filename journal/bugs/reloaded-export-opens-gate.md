# Reloading an export shortens a session's silence, and opens the gate

**Found by** `OldSnapshotContinuityTest` at the seeds 1297 and 1391. CI runs 150 seeds.

**Symptom.** A session without positions is silent for longer than `max_lag`, and the gate refuses a rollback. After a reload of an earlier export, which brings no new record, it passes.

**Cause.** A snapshot shortens a silence if it was loaded before the silence ended. `InputState.listGapsSince` infers that from `fullLoadMicros`, which each later load raises and an older export lowers.

**Fix.** A `Silence` stores the date of the snapshot that was served when it ended. Later loads cannot shorten it, and an older snapshot lengthens it only while it is served.
The same code lost a shortened silence when its input was removed, so a rollback of the snapshot did not bring the gap back. It is now kept as a gap that the snapshot has ended.

**Rejected.** Shortening a silence by any served snapshot is simpler, but would open gates that are closed today, with up to `max_lag` of records missing.

**Test.** `OldSnapshotContinuityTest.reloadingAnExportDoesNotShortenASilence` and the three tests after it.

**Cost.** One more number for each silence in the state of cluster version 3.
