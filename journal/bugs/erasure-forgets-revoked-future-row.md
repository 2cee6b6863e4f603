# An erasure removes a correction, and with it the record of a revoked future row

**Found by** the simulator, as a violation of P3 in seed 10 with a lasting cut, and in no other seed.

**How it showed.** An erasure began at 15.1 s and was dated 17.35 s. Before it reached the shard, the key got a row dated 18.35 s, a rollback of data archived that row, and corrections dated before 17.35 s revoked it.
The erasure removed the correction, and the next replace load served the revoked row again. That row was written after the erasure began, so no erased row returned.

**Cause.** Only the served row records the revoked times. `ErasureIndex.isErased` judges a correction by its event time, so the sweep removes that record, while the archive keeps the later row.

**Fix and cost.** Those of [erasure-import-undoes-correction](erasure-import-undoes-correction.md): a placeholder keeps the revoked times.

**Test.** `CorrectionTest.mergeRestoresNoRevokedRowAfterItsCorrectionWasErased`.
