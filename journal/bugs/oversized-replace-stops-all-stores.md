# A replace load larger than the disk stopped all stores

**Found by** an independent test of disk space.

**How it showed.** A load of 500 MiB on disks of 400 MiB left the stores waiting for space for ever.

**Cause.** Nothing compared a load with the disk, and its files could be deleted only by a running node.

**Fix.** The [disk budget](../disk-budget.md) fails the load while 128 MiB and one shard are still free, and the next checkpoint deletes its files. A node that stops on a full disk deletes its spare segments.

**Test.** `DiskCapacityTest.oversizedReplaceLoadIsRefusedAndLeavesRoomForTheNext`.

**Cost.** The reserve. There is no preallocated file, so a disk that another program fills still needs 64 MiB freed.
