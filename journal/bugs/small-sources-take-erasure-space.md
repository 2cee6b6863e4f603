# Small sources take the disk space of an erasure (open)

**Found by** an independent test of the disk budget.

**How it showed.** 40 streamed sources, each under 3% of the node's rows, grew without a refusal until little space was free. Erasing one key then stopped all writes, and the erasure did not end.

**Cause.** `MemoryGuard.checkGrowth` applies `DiskBudget.allowsGrowth` only to large sources. The next limit, `isExhausted`, counts the pending checkpoint, not the rewrite of a whole shard that an erasure needs.

**Suggested fix.** Refuse the growth of every source while there is still room for the largest shard and about one and a half log segments. It was found too late to test a new refusal.

**Test.** `DiskCapacityTest.smallSourcesLeaveRoomForAnErasure`, an expected failure. It uses no archives, and passes if the streams end at 60% of the disk.
