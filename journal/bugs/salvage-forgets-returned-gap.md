# A salvage forgot the gap that a rollback had brought back

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** A load that had ended a gap was undone after the last backup. After `salvage --backup` the source had no gap, and a rollback served outdated rows.

**Cause.** The salvage adopted the older data version, but kept the catalog's progress, which rested on the undone load.

**Fix.** If the adopted version's number or as-of time is below the catalog's, the source gets a gap that no writer ends.

**Test.** `SalvagedCatalogTest.undoneLoadLeavesAGapThatNoWriterEnds`.

**Cost.** A gap also where the undone load had ended none.
