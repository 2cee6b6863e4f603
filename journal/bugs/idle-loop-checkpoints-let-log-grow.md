# A loop without writes let the common log grow

**Found by** an independent test of disk space.

**How it showed.** With one hot key, the log reached 3,489 MiB beside 631 MiB of tables.

**Cause.** Each loop paced its checkpoints by its own appends, although its entries keep the segments of all loops.

**Fix.** A loop takes its share of the node's growth, by what it has to write. An overdue shard is not paced.

**Test.** `CheckpointPacerTest`. The log of the case stays below 834 MiB.

**Cost.** Overdue checkpoints take CPU and disk in a burst.
