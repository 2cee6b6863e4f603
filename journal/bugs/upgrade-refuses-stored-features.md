# The upgrade from 0.1.0 refuses reads of stored features until their backfill (open)

**Found by** the author of [the row format](../store-each-value-once.md#directories-of-010), who saw 4 and 9 s for 300,000 rows.

**Cause.** 0.1.0 kept a table for each view. Later releases keep a string expression's value in the source row, and compute it again after the upgrade.

**Why it is open.** Neither option was built. Computing a missing value in the read would run up to 2^28 steps for each row on the threads that answer all reads. Keeping the old tables until the backfill ends needs a second read path, and updates of both copies, for one upgrade that stops the cluster anyway.

**Test.** `ViewTableMigrationTest.storedFeatureIsReadableBeforeItsBackfill`, expected to fail.
