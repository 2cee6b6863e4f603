# An erasure kept a second copy of all archives

**Found by** an independent test of disk space.

**How it showed.** Erasing 20,000 keys from seven archives filled the disk, and the stores restarted every 6 s.

**Cause.** Archives were rewritten whenever removals were many, but the last checkpoint kept the old files, and nothing asked for a new one.

**Fix.** Only a shard's checkpoint rewrites its archives, after reserving the space in the [disk budget](../disk-budget.md). Many removals make that checkpoint urgent. Repeated rows leave at the next ordinary checkpoint.

**Test.** `DiskCapacityTest.erasureNeedsRoomForOnlyOneShard`. The case peaks at 2,609 MiB instead of 3,723.

**Cost.** Such a checkpoint also writes the shard's changed tables.
