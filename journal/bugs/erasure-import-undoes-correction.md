# After an imported erasure, a replay undoes a correction

**Found by** an independent tester of the core.

**Symptom.** Another cluster erased a key at T. This one had a bad row dated after T, and a correction dated before T. After `erasures import`, a replay of the bad row was served.

**Cause.** An erasure removes a correction by its event time, together with the trailer that holds its position.

**Fix.** An erased row whose position or revoked times follow the erasure becomes a placeholder with the same trailer and no values. `ErasureIndex.findPlaceholder` decides that for sweeps of tables and archives,
for writes that precede the sweep, and for the rows that merges, reshards and restores copy. Reads treat a placeholder as an absent row. The checker's model now keeps that position too.

**Rejected.** Judging a correction by its position would keep values that are dated before the erasure.

**Test.** `CorrectionTest.importedErasureLeavesACorrectedRowSuperseded`, and `RowModelTest.importedErasureKeepsThePositionsOfCorrections`, which mixes imports with future rows, delayed corrections, loads and rollbacks.

**Cost.** The bytes of such a key outlast the purge, as they would in the later row that the correction replaced. An erasure that follows all rows of its key leaves nothing.

**Not changed.** A correction that arrives after the erasure and is dated before it is ignored, and counted as superseded. An erasure from before cluster version 3 leaves no placeholder.
