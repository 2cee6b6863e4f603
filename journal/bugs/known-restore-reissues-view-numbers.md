# A restore issued view numbers again

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** `v@2` was acknowledged after a backup, and named another definition in the restored cluster. The docs admitted it.

**Cause.** Only source numbers were skipped.

**Fix.** From cluster version 3, `--skip-generations` applies to views too.

**Test.** `RestoredCatalogTest.viewNumbersAreNotReused`.

**Cost.** View numbers jump by 100 at a restore.
