# The upgrade ignored a snapshot that followed a longer retention

**Found by** an independent tester of the gate's fixes. It is the cost of [an earlier fix](upgrade-forgets-removed-snapshot-rows.md).

**Symptom.** Under 0.2.0, a retention and a view's `max_staleness` were lengthened, and a current snapshot was loaded. A rollback to that view passed before `cluster upgrade` and was refused after it.

**Cause.** 0.2.0 did not save the time of the change with the source, so `InputManager` dated it at the upgrade.

**Fix.** The replicated history has each `apply` that changed a source generation. The last one bounds the time of the change, as does the oldest remaining `apply` if it was evicted.

**Limit.** One more replace load is still needed if another change of the source followed the snapshot, if the history has no `apply` from before the snapshot, or after the restore of a backup of 0.2.0.

**Test.** `RetentionUpgradeTest`. `DataVersionContinuityTest.snapshotFromBeforeTheUpgradeDoesNotBringBackRemovedRows` has the refusal that stays.
