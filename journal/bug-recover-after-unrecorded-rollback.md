# A recovery keeps an undone load if its rollback has no record (open)

**Found by** the developer of [two](bug-recover-after-expired-version.md) [fixes](bug-missed-rollback-and-load-serves-undone-load.md), as their remainder.

**Symptom.** A replica missed a rollback and the next load, and was recovered after the restored version had expired too. It served the undone load's row. By the code, so does a replica whose version release 0.2.0 removed. `shard recover` warns that the shard may serve older rows, and the source has a gap until its next replace load.

**Cause.** The image no longer shows the rollback.

**Fix.** None. The records that 0.2.0 dropped cannot be recovered. Keeping every undone version for ever would cover the other case. It was not built, because each load with an earlier as-of time than its predecessor's would then grow the image for good.

**Test.** `MissedSwitchRecoveryTest.recoveredReplicaDropsAnUndoneLoadAfterTheRestoredVersionHasExpired` is expected to fail.
