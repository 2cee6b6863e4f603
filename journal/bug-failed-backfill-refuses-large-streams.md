# The cleanup of a failed backfill refuses new keys of large sources (open)

**Found by** the developers, as a limit of the fix for [failed-backfill-refuses-streams](bug-failed-backfill-refuses-streams.md).

**Symptom.** For some seconds, new keys of a source that holds over 3% of a node's table memory get `INSUFFICIENT_MEMORY`.

**Cause.** The compaction that frees the column holds a second copy of a table until it ends, so the node does exceed its limit.

**Fix.** None. Admitting large sources against memory that is not free yet would leave the excess without a bound, and could end the node instead of refusing a write. A fix needs a compaction that frees each block as it drains. Today it moves records in the order of the index, so no block is empty before the end. That was not attempted.

**Test.** `MemoryGuardTest.largeSourceGetsNewKeysDuringACompaction` is expected to fail.
