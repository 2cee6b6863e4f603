# Events filled a disk that was sized by their memory

**Found by** an independent test of disk space.

**How it showed.** 357 MiB of event tables took 2,600 MiB of disk, and stopped the store.

**Cause.** Events are packed in memory and written as whole rows. Pacing and the manual used the packed size.

**Fix.** An event table counts its size as written, which the [disk budget](../disk-budget.md), the pace of purges and the gauge `genlock_store_disk_required_bytes` use.

**Test.** `EventTableTest` compares that size with its rows, and `DiskCapacityTest.streamStopsGrowingWhileOverwritesAndSmallSourcesContinue` shows the refusal. In the case the 17th load is refused, at 2,160 of 2,647 MiB.

**Cost.** Events are no smaller on disk. Packing row files would change the format of checkpoints, archives and snapshots.
