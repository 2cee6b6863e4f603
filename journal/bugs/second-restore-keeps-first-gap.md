# The gap of an earlier restore never ended

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** After the restore of a backup of a restored cluster, the resumed writer ended only the newer gap.

**Cause.** A restore or salvage replaced the list of pending writers.

**Fix.** Both keep the list, and each entry names its gap.

**Test.** `RestoredCatalogTest.resumedWriterEndsTheGapsOfTwoRestores`.

**Cost.** None.
