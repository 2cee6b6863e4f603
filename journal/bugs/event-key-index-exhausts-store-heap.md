# The index of large keys exhausted the heap

**Found by** an independent test of aggregates at their limits.

**How it showed.** 380,000 keys with 66 events each ended a store with 1 GiB, again at every start.

**Cause.** Each key with over 64 events had a lock and a skip list on the heap, 530 bytes that no limit counted.

**Fix.** The index is a B-tree in table memory. Only keys with a summary or 4,096 events have a heap object; see [large keys](../large-keys-in-table-memory.md).

**Test.** `AggregateReadsTest.largeKeyIsOnTheHeapOnlyWhileItHasASummary`, `EventTableTest.keyWithManyChunksGrowsAndShrinksInAnyOrder`.

**Cost.** 5 to 12% more table memory for such keys, and two more lookups in a read without a summary.
