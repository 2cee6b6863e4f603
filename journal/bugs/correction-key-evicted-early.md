# A correction's key was forgotten early

**Found by** an independent tester of the fix for repeated writes.

**How it showed.** After 60,000 other corrections in 2 minutes, a repeat replaced a later write.

**Cause.** The correction's epoch is in the registry's reply cache, which has no minimum age.

**Fix.** The repeat still gets a new epoch, but the ledger recognizes it, so it [keeps the later rows](failed-correction-repeat-undoes-write.md).

**Test.** `RepeatedWriteTest.repeatOfACorrectionThatSavedNothingKeepsOnlyTheRowsWrittenSince`, whose repeat also has a new epoch.

**Cost.** Such a repeat adds an entry to the history.

[One mechanism](../repeated-corrections.md) later replaced this fix at cluster version 3.
