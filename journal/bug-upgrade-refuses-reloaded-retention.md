# The upgrade ignores a snapshot that followed a longer retention (open)

**Found by** an independent tester of the gate's fixes. It is the cost of [an earlier fix](bug-upgrade-forgets-removed-snapshot-rows.md).

**Symptom.** Under 0.2.0, a retention and a view's `max_staleness` were lengthened, and a current snapshot was loaded. A rollback to that view passed before `cluster upgrade` and was refused after it.

**Cause.** 0.2.0 did not save the time of the change with the source, so `InputManager` dates it at the upgrade.

**Fix.** None. The source has the old retention's floor but not its length, so the time of the change cannot be computed from it. An earlier estimate would admit a snapshot that has lost rows. The refusal names the remedy, one more replace load.

**Test.** `RetentionUpgradeTest.snapshotBetweenTheRetentionChangeAndTheUpgradePermitsAPromotion` is expected to fail.
