# A row with many fed copies failed its write after other rows were saved

**Found by** the developers, as a limit of the fix for [known-refused-write-saves-earlier-rows](known-refused-write-saves-earlier-rows.md).

**Symptom.** With nine fed generations, a write with a row of 900 kB got `LIMIT_EXCEEDED`, and its other row was saved.

**Cause.** Only the row's primary checked the size of the copies.

**Fix.** The client and the loader check every row first, with `SourceGeneration.checkRowSize`.

**Test.** `FedRowLimitTest`.

**Cost.** They count each copy at the row's full size, so with seven or more fed generations they also refuse a row whose large column is a recent one. The primary's check remains for `writeBlock`, for Kafka records, and for a row that only the headers of its derived columns take over the limit.
