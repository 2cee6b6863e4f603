# After two missed rollbacks, a recovery turned an undone load into written rows

**Found by** an independent tester of `shard recover`.

**Symptom.** After `shard recover` from a replica that had missed two rollbacks, all 300 keys had the undone load's values, also after the good snapshot was loaded again. They hid 50 written rows.

**Cause.** The recovery removed the source's archived versions, and with them the as-of time of the replica's served table. The merge therefore copied its loaded rows, which were dated after the restored version's as-of time and counted as written.

**Fix.** From cluster version 3, the sealed version lists the versions that a rollback or a recovery has removed. The merge takes their as-of times from that list, and the shard keeps their archives until it has switched. The list replaces the table id of the restored archive.

**Cost.** One record in the image for each removed version, until the version that lists it expires. Each rollback to that version adds one.

**Not covered.** A version that was removed before `cluster upgrade` has no known as-of time. Expired ones were [covered later](recover-after-expired-version.md).

**Test.** `MissedSwitchRecoveryTest.recoveredReplicaDropsAnUndoneLoadAfterTwoMissedRollbacks`.
