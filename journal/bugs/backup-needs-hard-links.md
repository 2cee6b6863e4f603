# No backup could be written without hard links

**Found by** an independent test of backups, which made `link()` fail as it does on exFAT and many SMB shares.

**Cause.** A backup reserves its directory with an empty file, which it published by a hard link, like any file with content.

**Fix.** The empty file is created with `O_EXCL`. A file of the base that cannot be linked is copied from the cluster again. The history keeps its links, which fence a replaced node.

**Test.** `BackupDamageTest.directoryIsReservedWithoutAHardLink` uses a ZIP file system, which has none.
