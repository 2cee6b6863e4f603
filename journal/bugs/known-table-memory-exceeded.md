# Shorter overwrites took the tables beyond their limit

**Found by** an independent tester.

**How it showed.** Overwriting a full node's rows of 900 bytes with rows of 800 and 700 took its tables to 1.65 times `--table-memory`.

**Cause.** A shorter row is in another size class, and could not reuse the record that it replaced. The free records then caused a compaction, which holds two copies.

**Fix.** Before it takes a new block, a heap splits a free record of a larger class, if that class has a surplus. The condition keeps tables with rows of mixed sizes from fragmenting.

**Test.** `MemoryGuardTest.shorterOverwritesTakeNoMemory`.

**Cost.** A scan of the larger classes before each new block, and for each record while it splits.

**Not covered.** Once a third of a table is free, its compaction still holds a second copy of its live rows. One table, of one source in one shard, is compacted at a time.
