# A rollback lost corrections below an earlier retention's floor

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** After a longer retention, old rows were loaded and corrected. A bad load and its rollback left their keys without a row.

**Cause.** Corrections may be dated below the generation's floor, but the merge took them for expired writes.

**Fix.** That of [rollback-drops-rows-after-longer-retention](bug-rollback-drops-rows-after-longer-retention.md).

**Test.** `SweeperTest.rollbackRestoresACorrectionBelowTheFloorOfAnEarlierRetention`.

**Cost.** None.

**Rerun.** The original script no longer reaches its trigger. It first loads a snapshot from before the earlier retention's floor, which
[is now refused](bug-snapshot-after-longer-retention-revives-deleted-rows.md). The source had never been written, so that refusal is needless, but the registry does not record whether a write has expired.
A copy of the script without that load corrects the same keys below the floor, and passes with and without its control.
