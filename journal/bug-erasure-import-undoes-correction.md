# After an imported erasure, a replay undoes a correction (open)

**Found by** an independent tester of the core.

**Symptom.** Another cluster erased a key at T. This one had a bad row dated after T, and a correction dated before T. After `erasures import`, a replay of the bad row was served.

**Cause.** An erasure removes a correction by its event time, together with the trailer that holds its position.

**Fix.** None. Judging a correction by its position would keep values that are dated before the erasure. A tombstone with that position would have to be made wherever an erased row is dropped or counts as absent: sweeps of tables and archives, writes before the sweep, merges, reshards and restores. That was not attempted. A cluster that imports the erasure first also serves the bad row, because it ignores such a correction.

**Test.** `CorrectionTest.importedErasureLeavesACorrectedRowSuperseded` is expected to fail.
