# A data rollback stayed refused after `initial_load` returned to `none`

**Found by** an independent tester of the registry's fixes.

**Symptom.** A bad replace load could not be rolled back to the written rows.

**Cause.** [The first fix](data-rollback-precedes-required-load.md) marked the archive as unloaded for good.

**Fix.** From cluster version 3 on, the mark counts only while the source requires a load.

**Test.** `DataVersionContinuityTest.initialLoadThatIsNoLongerRequiredCanBeRolledBack`.

**Cost.** None.
