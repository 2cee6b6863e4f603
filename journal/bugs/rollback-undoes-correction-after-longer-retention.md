# A rollback lost corrections below an earlier retention's floor

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** After a longer retention, old rows were loaded and corrected. A bad load and its rollback left their keys without a row.

**Cause.** Corrections may be dated below the generation's floor, but the merge took them for expired writes.

**Fix.** That of [rollback-drops-rows-after-longer-retention](rollback-drops-rows-after-longer-retention.md).

**Test.** `SweeperTest.rollbackRestoresACorrectionBelowTheFloorOfAnEarlierRetention`.

**Cost.** None.

**Rerun.** The original script was [refused for a while](old-snapshot-refused-on-unwritten-source.md). A copy without its first load passes with and without its control.
