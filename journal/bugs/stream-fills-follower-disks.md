# A stream fills the disks of followers (open)

**Found by** an independent test of the disk budget. 0.4.0 had no budget, so this is no regression.

**How it showed.** A stream was being refused on three full disks. Within 25 s of enlarging one of them, the other two stores stopped with `No space left on device`, and all writes timed out.

**Cause.** `MemoryGuard.checkWrite` runs on the primary and knows only that node's `DiskBudget`. The shards of the node with room grow on all voters, and an exhausted node hands it more primaries.

**Suggested fix.** Report `allowsGrowth` in append replies, and refuse growth unless the voters allow it. It was found too late to test a change of replication.

**Test.** `DiskCapacityTest.streamStopsNoFollowerOfAPrimaryWithALargerDisk`, an expected failure. It passes with equal disks.
Its stream is paced. Unpaced, it exhausted equal disks too, though no node stopped: probably one tick's writes exceed the simulator's small reserve. That was not traced.
