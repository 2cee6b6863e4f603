# A writer's second checkpoint ended the restore's gap

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** A writer that went on with another input ended the gap, and a promotion served an outdated value.

**Cause.** Any partition in common with the writer's positions counted as a resumption, and its first checkpoint had added one.

**Fix.** The restore records the partitions that each writer was reading, and waits for a checkpoint of every one.

**Test.** `RestoredCatalogTest.checkpointsOfAnotherPartitionKeepTheGap` and `gapLastsUntilEveryRestoredPartitionIsResumed`.

**Cost.** A writer must also checkpoint the partitions that it has finished once more.
