# An archive hid rows that were written after their erasure was dropped

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** After `erase`, `erasures drop` and a replay, a rollback lost all 20 acknowledged rows.

**Cause.** An archive kept the key and header of each removed row for ever, and applied them to rows that were added later.

**Fix.** Each archived row has a generation, which grows after a run of removals. A removal concerns only the generations up to its own.

**Test.** `SweeperTest.rollbackRestoresARowThatWasReplayedAfterItsErasureWasDropped`. `ArchiveStoreTest` expected a row that is added after its removal to vanish, and now expects it to stay.

**Cost.** None. Archive files are rebuilt at each start.
