# A lossy salvage left no gap

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** After `salvage --accept-data-loss`, a writer's first checkpoint ended the only gap, and a rollback served outdated rows.

**Cause.** The incomplete shards were only printed.

**Fix.** Each source with an incomplete shard, or one that was recovered by force after the catalog, gets a gap that no writer ends.

**Test.** `SalvageLossEndToEndTest.resumedWriterDoesNotEndTheGapOfMissingReplicas`.

**Cost.** Rollouts of such a source wait for a replace load.
