# A stream filled the disks of followers

**Found by** an independent test of the disk budget. 0.4.0 had no budget, so this was no regression.

**How it showed.** A stream was being refused on three full disks. Within 25 s of enlarging one of them, the other two stores stopped with `No space left on device`, and all writes timed out.

**Cause.** `MemoryGuard.checkWrite` runs on the primary and knew only that node's `DiskBudget`. The shards of the node with room grew on all voters, and an exhausted node handed it more primaries.

**Fix.** A voter states its `DiskPressure` in each acknowledgement, in the byte that told voters from caches, where 0.4.0 takes any value but 0 for a voter. A primary judges a write by the fullest durable voter.
The node keeps one value for each peer, so an idle shard learns from the busy ones. Refused writes cause no acknowledgements, so each idle stream probes a peer under pressure once a second.

**Test.** `DiskCapacityTest.streamStopsNoFollowerOfAPrimaryWithALargerDisk` and `streamThatAFollowerStoppedContinuesOnceItsDiskIsEnlarged`.
On real processes with disks of 1,200, 500 and 500 MiB, a stream was refused for 40 s, no store stopped, and an erasure ended. It continued 2 s after the other two were enlarged.

**Cost.** One nearly full disk now refuses growth on all shards that it holds, where it was the third that it led. A remedy takes up to a second longer to work.
