# An undone replace load leaves its start gap

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** An old snapshot is loaded into a continuously pushed source, and undone with `source rollback`. Rollbacks are still refused with a gap from its as-of time.

**Cause.** Without a served snapshot, [the check of late starts](first-stream-starts-after-snapshot.md) used the oldest date of any load. A data rollback also kept the record that a load had stated its as-of time.

**Fix.** The check uses the oldest merge load, and that record is part of `LoadProofs`.

**Test.** `StreamStartContinuityTest.rollbackOfAnOldSnapshotEndsItsStartGap` and the two tests after it.

**Cost.** By the code, the eviction of an input with a late start still keeps the gap that any earlier load would have, including an undone one. A replace load ends it.
