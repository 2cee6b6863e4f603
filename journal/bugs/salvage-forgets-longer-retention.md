# A salvage forgot that a retention had removed rows

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** A retention was lengthened after the backup. After a salvage, a refused promotion passed, and its view read `NOT_FOUND` for rows that were not stale.

**Cause.** The salvage adopted the retention floor without the time of the change, which the gate compares with the last snapshot. The repeated apply saw no change.

**Fix.** `SalvageManager.recordUnseenApplies` records a retention change if the floor differs from the catalog's, also for an added source.

**Test.** `SalvagedCatalogTest.rowsThatARetentionRemovedAfterTheCatalogCloseTheGate` and `rowsThatARetentionRemovedFromAnAddedSourceCloseTheGate`.

**Cost.** The true time is unknown, so the salvage's is used, and a load between the two must be repeated.
