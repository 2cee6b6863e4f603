# A backfill filled the disk with its log

**Found by** an independent test of disk space.

**How it showed.** A stored feature on a loaded table of 1,405 MiB stopped all stores for good on a disk of 2,500 MiB.

**Cause.** A backfill logs whole records, all shards keep the oldest segment until their checkpoints, and nothing slowed it or measured the disk.

**Fix.** The [disk budget](../disk-budget.md) limits the log to half of the headroom, and backfills pause there while checkpoints run unpaced.

**Test.** `DiskCapacityTest.backfillOfALoadedTableEndsOnADiskThatCannotLogIt`, `LogLimitTest`. The case ends with a directory of 1,777 MiB.

**Cost.** On a small disk the table is checkpointed several times during the backfill. None on a large one.
