# A backup by the command of 0.2.0 lost the rows that followed an erasure

**Found by** an independent tester of upgrades and backups.

**How it showed.** At cluster version 3, a key was erased and written again. After a backup with 0.2.0 and a restore with 0.3.0, the new row was `NOT_FOUND`.

**Cause.** The old command saves each erasure without `coversStoredRows`. Such a record also removes the unmarked rows of the next 6 minutes, and version 3 marks none. By the code, a restore with the old command, or into a cluster at version 2, dropped the field too.

**Fix.** The catalog, which the old command copies unchanged, lists the records that really lack the field, and a restore sets it on all others. The registry refuses such a catalog from the old command, and at version 2.
Refusing the old command's export was rejected: it would also stop scheduled backups and exports of erasures.

**Test.** `RestoredCatalogTest.catalogCompletesTheErasuresThatTheCommandOfRelease2Saved`, `catalogOfClusterVersion3IsRefusedAtVersion2` and `catalogOfClusterVersion3IsRefusedFromTheCommandOfRelease2`.

**Cost.** One field in a backup's catalog, and one in `BeginRestore`.
