# With a backup from before the upgrade, a salvage forgot missed deletes

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** After a salvage with a backup of 0.2.0, a refused rollback passed, and served keys that a replace load had deleted.

**Cause.** The salvage took its cluster version from the catalog alone, so it skipped every rule of version 3.

**Fix.** If the layout has version 3, the salvage converts the catalog first, as `cluster upgrade` did. It lists the erasures of version 2 from the layout.

**Test.** `SalvagedCatalogTest.deletesOfALoadAfterACatalogOfVersion2AreCompared`.

**Cost.** The result is a backup of version 3, which only a cluster of that version restores.
