# A recovered replica dropped a restored snapshot's rows that preceded an earlier retention

**Found by** an independent tester of `shard recover`.

**Symptom.** A retention was lengthened from 1 to 30 days, and a snapshot of 5-day-old rows was loaded. After `shard recover` from a replica that had missed the rollback to that snapshot, all 300 keys were `NOT_FOUND`.

**Cause.** The [merge of a recovered replica's archives](recover-empties-shard-after-missed-rollback.md) applied the generation's expiry floor. A rollback applies the archived version's own floor, which leaves the image with that version.

**Fix.** The image [keeps the removed version's record](recover-turns-undone-load-into-writes.md), and a later change of the retention raises its floor. After a missed rollback, `MergeInput` applies each archive's own floor. `salvage` uses the same class.

**Test.** `MissedSwitchRecoveryTest.recoveredReplicaRestoresSnapshotRowsThatPrecedeAnEarlierRetention`.
