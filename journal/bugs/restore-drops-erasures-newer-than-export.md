# A restore left out the backup's erasures that followed the export

**Found by** an independent tester of the restore fixes.

**How it showed.** With a nearly full list and an export that was older than the backup, a replay served an erased customer.

**Cause.** The [first fix](restore-exceeds-erasure-limit.md) took every purged erasure that the export lacked for a dropped one.

**Fix.** Erasures are dropped by time, so only those count that precede every record of the backup or of an export.

**Test.** `RestoredCatalogTest.exportThatPrecedesTheBackupLosesItsDroppedErasuresAndNoOthers`.

**Cost.** None.
