# After a restore, a load with an earlier as-of time dropped acknowledged writes

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** A good snapshot was loaded into a cluster that was restored with a later, bad one. Ten updates and ten deletes were gone.

**Cause.** A backup has no archives, which alone hold the writes up to the served as-of time.

**Fix.** That of [old-snapshot-drops-writes](old-snapshot-drops-writes.md). A restore or salvage keeps one version, whose as-of time is then the
limit.

**Test.** `RestoreTest.loadIsRefusedIfItsAsOfTimePrecedesThatOfTheRestoredVersion`.

**Cost.** No further cost.
