# A replace load with an old as-of time dropped acknowledged writes

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** After the rollback window, the last good snapshot was loaded with its own `--as-of`. The load succeeded, and 50 later updates and 10
deletes were gone.

**Cause.** Writes dated up to the served as-of time exist only in archives, and the registry accepted any as-of time after those had expired.

**Fix.** `DataVersionManager.describeMissingWrites` derives the earliest time from which a generation holds all writes: the least as-of time of its
served and archived versions. An earlier load is refused, also if only a fed generation lacks the writes. No state is added.

**Test.** `DataChangeTargetTest.loadIsRefusedIfTheWritesSinceItsAsOfTimeLeftWithAnArchive`.

**Cost.** An old snapshot needs a later `--as-of`, even if nothing was written in between. The rule needs cluster version 3.

**Rejected.** An option that accepts the loss: a later `--as-of` states the same.
