# Another team's views made a legal row unwritable

**Found by.** An independent tester.

**Symptom.** After ten views that each copy a string were applied, the source's writer got 413 for a row of 900 kB.

**Cause.** The limit of 8 MiB on a row and its derived columns failed the write.

**Fix.** `RowExpander` then gives the space to the columns in the order of their oldest views, and stores `TRANSFORM_ERROR` for those that do not fit.

**Test.** `EntryProducerTest.rowThatExpandsBeyondTheLimitFailsOnlyTheFeaturesOfTheNewestViews`, which replaces a test of the refusal.

**Cost.** Such a row is evaluated up to three times. A training set computes a value where the store has the error. The error stays until the key is written again, also for a later view with the same expression.
