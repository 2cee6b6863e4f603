# A backup missed the gap of a forced recovery

**Found by** an independent tester of the operator's tools.

**How it showed.** A backup waited for lost shards, which were then recovered empty. It exited 0 with no rows and no gap, and a rollback passed in the restored cluster.

**Cause.** The catalog is exported before the rows, so it preceded the gap.

**Fix.** The backup fails if the history at its end has a recovery after the saved catalog.

**Test.** `BackupRecoveryTest`.

**Cost.** Such a backup must be repeated.
