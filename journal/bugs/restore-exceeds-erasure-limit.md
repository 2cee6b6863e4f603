# `restore --erasures` failed after it had begun

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** The backup's erasures and a later export exceeded the limit together, and the advised `erasures drop` was refused during the restore.

**Cause.** The union included the erasures that the old cluster had dropped to make room.

**Fix.** The command checks the size before it begins. Over the limit, it leaves out the erasures that were purged before the backup and that the exports lack. Permitting the drop was tried and taken back: the next run would import the same records again.

**Test.** `RestoredCatalogTest.erasuresThatWereDroppedSinceTheBackupMakeRoom`.

**Cost.** None.
