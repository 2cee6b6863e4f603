# A store that is rebuilt with rows of 8 MB can run out of heap (open)

**Found by** repeating the case of [wide rows](wide-rows-exhaust-store-heap.md) on four overloaded cores.

**How it showed.** The rollbacks passed. The wiped store then ended with `OutOfMemoryError` while it copied its shards, and the other two kept serving. Two further runs passed, one of them on the code before the disk pressure in acknowledgements.

**Cause.** Not found: no run with heap dumps enabled failed. Catch-up reads and snapshot chunks are limited for each shard, and not for the receiver, which may be the cause.

**Test.** None. No fix was attempted.
