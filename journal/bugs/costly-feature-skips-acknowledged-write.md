# A costly write that equalled the served row was not saved

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** With a loop in a view, 994 of 1,000 acknowledged rows that equalled those of a replace load were lost by the rollback of that load.

**Cause.** To avoid evaluating a repeated write again, `skipSavedRows` dropped the leading rows that the served table held. Archives, the staged
version and fed generations never saw them.

**Fix.** `SavedRowExpander` skips only the evaluation. It takes the derived columns from the stored records, if the written generation and each fed
one hold the row with all its columns. The rows are then merged like any others.

**Test.** `DataVersionTest.rollbackRestoresCostlyWritesThatEqualLoadedRows` and `EntryProducerTest.repeatedCostlyWriteIsMergedWithoutAWorker`.

**Cost.** Stored rows of a repeated write now count against the budget of an entry, as rows without costly expressions do.

**Rejected.** Deleting the shortcut: a write whose evaluation outlasts its timeout would never finish.
