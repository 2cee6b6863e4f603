# A recovery kept an undone load whose data version had expired

**Found by** the developer of [a related fix](recover-turns-undone-load-into-writes.md), by reading the code, and reproduced in a scripted simulation and on real processes.

**Symptom.** After `shard recover` from a replica that had missed a rollback, or a load with an earlier as-of time, the undone load's row was served and superseded a new write.

**Cause.** The as-of time of the version that the replica serves left the image at that version's expiry, so its loaded rows counted as written ones.

**Fix.** An expired version stays among the removed versions while a remaining one has a lower number or an earlier as-of time. No later version can undo it otherwise, so ordinary loads leave no record. Its archive is never restored, because a later archive with the deletes may have no record. `salvage` uses the same code.

**Test.** `MissedSwitchRecoveryTest.recoveredReplicaDropsAnUndoneLoadThatHasExpired`, two tests beside it for the rows that must stay, and the registry's `DataVersionTest.expiredVersionIsRecordedOnlyWhileARemainingOneUndoesIt`.

**Cost.** One record in the image for each undone version, up to [a limit](removed-versions-grow-image.md).

**Rejected.** Refusing the recovery, or dropping every row of an unknown version: both lose the whole shard's rows after an ordinary missed load.

**Not covered.** Release 0.2.0 kept no as-of time of a version that it removed, so a replica that has been down since then can still keep an undone load. The command names each source whose version it cannot find, and the source's gap refuses rollouts until a current snapshot is loaded.
