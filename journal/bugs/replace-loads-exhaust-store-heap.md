# Archives filled the heap of every store

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** About 1,000 small replace loads on 96 shards left all stores in continuous full collections.

**Cause.** Each load makes an archive in each replica, of about 800 bytes. Nothing counted them.

**Fix.** An archive creates its table of removals only when it needs one. The leader refuses a replace load or a reshard if the archives would take over a fifth of the smallest store's heap, at an estimated 400 bytes each.

**Test.** `DataChangeTargetTest.loadsAndReshardsAreRefusedOnceTheArchivesFillTheirShareOfTheHeap`.

**Cost.** Loads are refused until archives expire. A reshard that the planner starts is not checked.

**Rejected.** Expiring archives early would silently shorten the rollback window.
