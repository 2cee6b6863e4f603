# The cleanup of a failed backfill refused other sources' pushes

**Found by** an independent tester.

**How it showed.** After a backfill had failed for memory, the tables reached 107 of 96 MiB for some seconds, and 42 pushes to an unrelated source were refused.

**Cause.** By reading: the entries in flight on all shards take a backfill beyond its 90%, and the removal of its columns ends with a compaction that holds a second copy. Both counted against every write.

**Fix.** A small source is judged without the memory that the scheduled compactions will free, and without the tables that have an incomplete column. Large sources still stop at 97% of the memory in use, so the excess stays bounded.

**Test.** `MemoryGuardTest.compactionRefusesOnlyLargeSources` and `secondCopyOfACompactionIsReclaimable`. Only the case script covers the incomplete columns.

**Cost.** Small sources can grow while that cleanup holds the tables above their limit.

**Failed attempt.** With only the compactions discounted, one of three runs still refused 47 pushes.

**Not covered.** A large source's new keys are still refused during the cleanup, and the tables still exceed their limit.
