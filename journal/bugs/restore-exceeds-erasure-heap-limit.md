# `restore --erasures` still failed late where the heap sets the limit

**Found by** an independent tester of the restore fixes.

**How it showed.** The restore began, and then failed with `LIMIT_EXCEEDED`.

**Cause.** It checked only the fixed limit of 16 MiB.

**Fix.** It asks the cluster by a dry run of the import before it begins.

**Test.** `RestoredCatalogTest.exportThatPrecedesTheBackupLosesItsDroppedErasuresAndNoOthers` covers the choice, but not the dry run.

**Cost.** The erasures are sent once or twice more.
