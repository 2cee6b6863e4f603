# A delayed restore wrote into the serving cluster

**Found by** an independent tester of backups and restores.

**How it showed.** A `restore` was paused, a second run finished it, and a replace load deleted most keys. The first run then resumed, and all deleted keys were served again.

**Cause.** Store nodes accepted rows of the kind `RESTORE` at any time, and such rows ignore the as-of time of the served data version.

**Fix.** The image marks each source as `restoring` from `BeginRestore` to `FinishRestore`. A primary checks the mark when it merges the rows, not when they arrive, so a queued write is fenced too. A replace load begins at a later epoch, so no primary merges a restored row after it.

**Test.** `RestoreFenceTest`, and `RestoreTest.sourcesAcceptRestoredRowsOnlyUntilTheRestoreFinishes`.

**Cost.** One field of the image, from cluster version 3, at which new clusters start. An empty cluster that 0.2.0 created needs `cluster upgrade` for the fence.
