# After `cluster upgrade`, `gc` retired a source generation that had just been written

**Found by** an independent tester of the operator's tools.

**Symptom.** `gc` deleted the rows of a generation that was corrected and loaded seconds before the upgrade.

**Cause.** The conversion took the last progress for the last write, but version 2 recorded no write that was not progress.

**Fix.** The conversion counts as a direct write to every generation.

**Test.** `DataVersionContinuityTest.upgradeCountsAsAWriteForOneRollbackWindow`.

**Cost.** `gc` retires no source generation for one rollback window after the upgrade.
