# A data rollback of wide rows exhausted the heap

**Found by** an independent test of rows at the size limit.

**How it showed.** A rollback of records of 8 MB ended two or three stores.

**Cause.** Each shard queued its own page of at least one record, and the block cache had a fixed size. Reused buffers kept the size of the widest record.

**Fix.** A task reads a page only while the loop's tasks hold less than their share of 1/24 of the heap. The block cache follows the heap, and snapshots and entries release large buffers.

**Test.** `BackgroundPageTest`.

**Cost.** Shards with wide rows take turns. Catch-up reads are still limited per shard.
