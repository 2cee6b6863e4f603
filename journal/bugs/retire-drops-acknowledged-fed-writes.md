# Retiring a generation acknowledged its queued writes without saving them

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** A producer wrote `stats@2`, which feeds `stats@1`, while `stats@2` was retired. A few hundred acknowledged rows never reached `stats@1`,
in 11 of 20 retirements.

**Cause.** The generation was checked only on arrival. `RowMerger` skipped a row whose generation had gone by the time of its entry, together with its
projections.

**Fix.** `RowMerger.addRows` repeats the check before it adds a slice, and fails the write with `NOT_FOUND`. Only copies and projections are still
skipped. The client resends the other calls of a failed message one by one, so they do not fail with it.

**Test.** `EntryProducerTest.queuedWriteFailsIfItsGenerationIsRetired`.

**Cost.** One more map lookup per row; not measured. Earlier slices of the failed write stay saved, as multi-row writes are not atomic.
