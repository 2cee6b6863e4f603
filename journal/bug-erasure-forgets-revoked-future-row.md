# An erasure removes a correction, and with it the record of a revoked future row

**Open.**

**Found by** the simulator, as a violation of P3 in seed 10 with a lasting cut, and in no other seed.

**How it showed.** An erasure began at 15.1 s and was dated 17.35 s. Before it reached the shard, the key got a row dated 18.35 s, a rollback of data archived that row, and corrections dated before 17.35 s revoked it.
The erasure removed the correction, and the next replace load served the revoked row again. That row was written after the erasure began, so no erased row returned.

**Cause.** Only the served row records the revoked times. `ErasureIndex.isErased` judges a correction by its event time, so the sweep removes that record, while the archive keeps the later row.

**Not tried.** The sweep could leave a placeholder with the revoked times that follow the erasure. `RowMerger.findCurrentRow` would have to do the same for a row that no sweep has reached, and the placeholder keeps the key's bytes beyond a purge. There was no time left to test that.

**Test.** `CorrectionTest.mergeRestoresNoRevokedRowAfterItsCorrectionWasErased`, which is expected to fail. The checker still reports such a history.
