# A backup that overlaps a replace load cannot be restored

**Found by** an independent tester of the operator's tools.

**Symptom.** A source has two generations, and a replace load of the older one ends during a backup. The backup succeeded, but each restore failed with `INTERNAL`.

**Cause.** A regression of [an earlier fix](backup-during-replace-forgets-missed-deletes.md), in no release. The restore compared that load with the later generations before it had added them to the image.

**Fix.** It adds all generations first. Such backups are whole, and need no change. A salvage adds a generation to the index and the image together, so it is not affected.

**Test.** `SalvagedCatalogTest.loadOfAnOlderGenerationDuringABackupIsRestored`.

**Cost.** None.
