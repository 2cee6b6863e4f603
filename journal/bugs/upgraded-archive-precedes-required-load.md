# A data rollback undid an initial load that became required under 0.2.0

**Found by** an independent tester of the registry's fixes.

**Symptom.** After the upgrade, `source rollback` restored the version without a load, and a routed view served every key as `NOT_FOUND`.

**Cause.** [The first fix](data-rollback-precedes-required-load.md) marked archives only when the setting changed.

**Fix.** The conversion to cluster version 3 marks them too. A rollback that is running then still finishes.

**Test.** `DataVersionContinuityTest.initialLoadThatWasRequiredBeforeTheUpgradeCannotBeRolledBack`.

**Cost.** None.
