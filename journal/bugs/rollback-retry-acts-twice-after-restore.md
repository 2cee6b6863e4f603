# A retried rollback acted again after a restore

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** A retry under the same idempotency key activated the manifest of two promotions ago.

**Cause.** The exported catalog had the change, but not its key.

**Fix.** The export holds the saved replies and the created times of keyed writes, and a restore installs both, from cluster version 3.

**Test.** `RestoredCatalogTest.retriedRollbackActsOnce`.

**Cost.** `catalog.bin` grows by these records, which are limited to 16 MiB of replies and 250,000 writes.
