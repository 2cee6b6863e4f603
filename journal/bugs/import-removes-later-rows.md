# An imported erasure removed later rows

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** A row that was dated and written shortly after an erasure on another cluster was gone after `erasures import`.

**Cause.** The import gave the record a new epoch, so every row dated up to 6 minutes after it passed for an earlier write with a future date.

**Fix.** An imported record decides by its time alone, like those of [known-erased-future-row-returns](known-erased-future-row-returns.md). Only a restore keeps the old rule, for records of 0.2.0.

**Test.** `ErasureTest.importedErasureDecidesByItsTimeAlone`, `SweeperTest.importedErasureKeepsARowThatWasDatedAndWrittenAfterIt`.

**Cost.** An import does not remove a row of this cluster that is dated after the erasure, even if it was written before. The fix needs cluster version 3.
