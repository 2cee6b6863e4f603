# One checkpoint with many skipped partitions stopped all reads

**Found by** `tools/extremes --seed 13 --max-latency 1`, on three shared cores.

**How it showed.** During `checkpoint_many_partitions`, the reads of other sources failed with `LEASE_EXPIRED` for up to 14 s. A flight recording had over 4,000 samples of the registry's loop in `WriterCheckpoint`, and about 700 in the descriptions of gaps.

**Cause.** The rules of cluster version 3 searched all skipped ranges for each partition, which is quadratic in up to 4,096 partitions. Each checkpoint also described every gap of its source twice, to find a new one.

**Fix.** The skipped ranges are grouped by partition once. A checkpoint describes only the gaps that end at its own time.

**Test.** `CommandCostTest.checkpointLooksUpEachSkippedPartitionAFewTimes`, which counted 1,054,720 lookups for 1,024 partitions, and `checkpointDoesNotDescribeEarlierGaps`.

**Cost.** None.
