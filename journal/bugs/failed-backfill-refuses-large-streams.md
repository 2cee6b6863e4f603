# The cleanup of a failed backfill refuses new keys of large sources

**Found by** the developers, as a limit of the fix for [failed-backfill-refuses-streams](failed-backfill-refuses-streams.md).

**Symptom.** For some seconds, new keys of a source that holds over 3% of a node's table memory get `INSUFFICIENT_MEMORY`.

**Cause.** The compaction that frees the column holds a second copy of a table until it ends, so the node does exceed its limit.

**Fix.** `MemoryGuard` does not count the second copy of the running compaction, for streams, loads or backfills. The bound on the peak is unchanged: one table is compacted at a time, and that could always begin on a full node.

**Rejected.** Discounting all reclaimable memory for large sources leaves the excess without a bound.

**Test.** `MemoryGuardTest.largeSourceGetsNewKeysDuringACompaction`.

**Not changed.** If the backfill's entries in flight alone take a node from 90% to 97% of its memory, it is full until the column is removed.
