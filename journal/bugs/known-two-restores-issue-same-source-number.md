# Two restores of one backup issued the same source number

**Found by** the author of backups, who documented it; an independent tester of backups, restores and salvages reproduced it.

**How it showed.** A producer of the first restored cluster wrote seconds into the second one's generation of minutes.

**Cause.** The skipped numbers depended only on the backup.

**Fix.** From cluster version 3, a restore also skips one generation number and table id for each second of the backup's age, and one epoch for each millisecond. That assumes correct clocks, and that the earlier cluster issued fewer on average.

**Test.** `RestoredCatalogTest.laterRestoreOfOneBackupIssuesOtherSourceNumbers`.

**Cost.** Longer numbers: about 86,500 after the restore of a backup that is one day old.
