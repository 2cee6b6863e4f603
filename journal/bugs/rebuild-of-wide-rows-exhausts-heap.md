# A store that is rebuilt with rows of 8 MB can run out of heap (partly open)

**Found by** repeating the case of [wide rows](wide-rows-exhaust-store-heap.md) on four overloaded cores.

**How it showed.** The wiped store ended with `OutOfMemoryError` while it copied its shards. Ten plain rebuilds passed. With its shard and disk threads at a lower priority beside a busy process, the third rebuild failed and left a heap dump.

**Cause.** The heap of 155 MiB held 126 MiB of arrays:
- 30 MiB were the row buffers of finished checkpoints. Each replica keeps its durable `CheckpointContent` for the file references, and with it a buffer of the size of its widest chunk. Ordinary checkpoints leaked it too.
- 30 MiB were chunks that had been copied already, and that the callbacks of `SnapshotReceiver` had captured for their sequence numbers.
- Most of the rest were the messages of shards that were copied at the same time. Their number was limited only for snapshots, and their size not at all.

The soft heap limit plays no part: so small a store uses the serial collector.

**Fix.** `takeChunks` drops the buffer, and the callbacks keep no chunk. That frees the first 60 MiB.

**Open.** The messages of concurrent copies have no limit in bytes. 565e448b added a window for each loop and joiner, with which 8 of 8 such rebuilds passed. It [kept restarted stores from rejoining](wide-row-stalls-rejoin.md), and was reverted.
The rebuilds were not repeated with the first fix alone.

**Test.** `CheckpointContentTest` counts the retained bytes. No test covers what the callbacks capture. The reverted commit has one for the unacknowledged bytes.
