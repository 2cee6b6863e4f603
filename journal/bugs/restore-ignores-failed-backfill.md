# A restore succeeded although a backfill had failed

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** `restore` exited 0, but a deployed view was `LAPSED` for lack of memory.

**Cause.** `FinishRestore` waited only for the views that were still maintained.

**Fix.** From cluster version 3, it is refused with the failure, and a repeated `BeginRestore` starts the failed backfills again.

**Test.** `RestoredCatalogTest.failedBackfillFailsTheRestoreUntilItIsRepeated`.

**Cost.** No view is served until all fit. A view that had lapsed before the backup loses the text of its failure.
