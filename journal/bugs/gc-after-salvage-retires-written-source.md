# After a salvage, `gc` retired a source generation that had just been written

**Found by** an independent tester of the operator's tools.

**How it showed.** `gc` deleted the salvaged rows of a generation that the original cluster kept as written within the rollback window.

**Cause.** The catalog is older than the rows, and restored rows are no direct write.

**Fix.** The end of a restore counts as a direct write to every source generation.

**Test.** `RestoredCatalogTest.restoredSourceCountsAsWrittenAtTheRestore`.

**Cost.** `gc` retires no source generation for one rollback window after a restore.
