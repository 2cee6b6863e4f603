# A store that was rebuilt with rows of 8 MB could run out of heap

**Found by** repeating the case of [wide rows](wide-rows-exhaust-store-heap.md) on four overloaded cores.

**How it showed.** The wiped store ended with `OutOfMemoryError` while it copied its shards. Ten plain rebuilds passed. With its shard and disk threads at a lower priority beside a busy process, the third rebuild failed and left a heap dump.

**Cause.** The heap of 155 MiB held 126 MiB of arrays:
- 30 MiB were the row buffers of finished checkpoints. Each replica keeps its durable `CheckpointContent` for the file references, and with it a buffer of the size of its widest chunk. Ordinary checkpoints leaked it too.
- 30 MiB were chunks that had been copied already, and that the callbacks of `SnapshotReceiver` had captured for their sequence numbers.
- Most of the rest were the messages of shards that were copied at the same time. Their number was limited only for snapshots, and their size not at all.

The soft heap limit plays no part: so small a store uses the serial collector.

**Fix.** `takeChunks` drops the buffer, and the callbacks keep no chunk. A `CopyWindow` for each shard loop and joiner limits the unacknowledged bytes of snapshots and catch-ups, and is charged before the read. A catch-up reserves the size of the log's largest entry until it knows its own.

**Test.** `CheckpointContentTest` counts the retained bytes, and `WideRowRebuildTest` the unacknowledged ones. No test covers what the callbacks capture.

**Cost.** Shards with wide rows take turns. The window belongs to the sender, so a joiner can still hold one wide record for each loop that sends to it. Repeated chunks, and a message for which commits wait, are outside the window.
