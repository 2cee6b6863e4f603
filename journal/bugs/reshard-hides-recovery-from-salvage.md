# A reshard hid a forced recovery from a salvage

**Found by** reading the code.

**How it showed.** In the catalog's tests, a shard was recovered by force after the salvaged catalog, and its keyspace was then resharded. After the salvage, a writer's first checkpoint ended the only gap, although acknowledged rows were missing.

**Cause.** Only the shard's roster recorded the recovery, and a reshard removes that roster.

**Fix.** From cluster version 3, the keyspace records the epoch too. Copying it to the new rosters was rejected, because store nodes repeat merges and erasures for a roster that has one.

**Test.** `SalvagedCatalogTest.recoveryBeforeAReshardLeavesAGapThatNoWriterEnds`, and `recoveryThatALoadRepairedBeforeTheCatalogLeavesNoGap`.

**Cost.** One field in the image. A recovery before `cluster upgrade` is still known only from its roster.
