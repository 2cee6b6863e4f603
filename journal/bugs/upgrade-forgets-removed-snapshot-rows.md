# The upgrade forgot the rows that a retention had removed from a snapshot

**Found by** an independent tester.

**Symptom.** Under 0.2.0, a retention removed half of a snapshot's rows and was then lengthened. After `cluster upgrade`, the promotion of a view that needs them passed, and it served `NOT_FOUND`.

**Cause.** 0.2.0 did not record the time of the change. The upgrade dated it at the floor, a whole retention earlier, so the damaged snapshot counted as a later one.

**Fix.** The upgrade dates the change at its own time.

**Test.** `DataVersionContinuityTest.snapshotFromBeforeTheUpgradeDoesNotBringBackRemovedRows`.

**Cost.** A snapshot between the change and the upgrade does not count, so such a view needs one more.
