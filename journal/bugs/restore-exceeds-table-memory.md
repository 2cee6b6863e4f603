# A restore took the tables far past `--table-memory`

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** With a view that derives 12 KB from each small row, the tables grew to 201 MiB of 48 MiB.

**Cause.** Memory was checked only when a write was queued, and the queued rows were expanded later.

**Fix.** Loads and restores are checked again before each slice enters an entry.

**Test.** `MemoryGuardTest.queuedRowsOfARestoreStopAtTheLimit`.

**Cost.** None below 90% of the table memory. A restore still has no estimate before it begins.
