# After two missed rollbacks, a recovery turned an undone load into written rows

**Found by** an independent tester of `shard recover`.

**Symptom.** After `shard recover` from a replica that had missed two rollbacks, all 300 keys had the undone load's values, also after the good snapshot was loaded again. They hid 50 written rows.

**Cause.** The recovery removed the source's archived versions, and with them the as-of time of the replica's served table. The merge therefore copied its loaded rows, which were dated after the restored version's as-of time and counted as written.

**Test.** `MissedSwitchRecoveryTest.recoveredReplicaDropsAnUndoneLoadAfterTwoMissedRollbacks`.
