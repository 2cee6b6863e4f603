# Erasing one key exhausted the heap of every store node

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** With 12 sources of 24 archived versions each, one erasure ended all three nodes of `--memory 512m` with `OutOfMemoryError`, and again
after a restart.

**Cause.** An erasure scans all archives of a shard in turns, and `BlockCache` limited only read-ahead. Each scan held a block of 256 KiB.

**Fix.** The cache holds 24 MiB and one block at most. Further reads start in the order of their requests, so an erasure cannot starve a checkpoint or
a copy. Read-ahead stops at 16 MiB, so it cannot block the reads that scans wait for.

**Test.** `BlockCacheTest`.

**Cost.** With about 100 or more archive scans on a node, some wait for others. The block of an abandoned scan keeps its space for up to 40 s.

**Rejected.** A limit on the scans of an erasure: merges, checkpoints and copies of many shards would stay unbounded.
