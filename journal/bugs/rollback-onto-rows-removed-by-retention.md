# Bug: rollback-onto-rows-removed-by-retention

**Found by** an independent tester of the rollback gate.

**Symptom.** After a retention had removed rows and was then dropped, a rollback to a view with `max_staleness: never` passed, and served NOT_FOUND for 90 of 100 keys.

**Cause.** No gate read the floor of an earlier retention.

**Fix.** The gate refuses a view for which rows before that floor are not stale, until a snapshot that is dated after the retention's change is served. A gap that ends at the floor was rejected: a snapshot from before the change would end it, although the retention removed that snapshot's rows too.

**Test.** `DataVersionContinuityTest.viewThatWouldServeRowsWhichARetentionRemovedIsNotMaintained`, `onlyASnapshotFromAfterALongerRetentionBringsBackTheRemovedRows`, `longerRetentionLeavesAViewOpenForWhichTheRemovedRowsAreStale`.

**Cost.** The registry cannot tell whether any row was in fact removed, so it refuses for every source that had been written. For a change before cluster version 3 the time is unknown, so [the upgrade stands in](upgrade-forgets-removed-snapshot-rows.md).
