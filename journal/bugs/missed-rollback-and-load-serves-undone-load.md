# A replica that missed a rollback and the next load served the undone load

**Found by** an independent tester of `shard recover` and `salvage`.

**Symptom.** All 300 keys had the undone load's values. If the replica had instead missed a load with an earlier as-of time, all were `NOT_FOUND`, although its archive held the good snapshot.

**Cause.** `MergeInput` compared only the replica's data version with the last one.

**Fix.** It follows each missed switch to select a base among the replica's own versions. A rollback selects the version that it restores. A load with an earlier as-of time than the base's selects the newest version that nothing has undone. The merge then equals a rollback to that base. It also reads the expired archives that follow the base, because they hold the deletes of its rows.

**Test.** `MissedSwitchRecoveryTest.recoveredReplicaServesTheSnapshotThatNoMissedSwitchUndid`.

**Cost.** Such a recovery reads the base's archive before it serves.

**Not covered.** Once the version that the rollback restored has been replaced and has expired too, the image no longer shows the rollback. The replica then keeps the undone load as older rows, which `shard recover` warns of. They supersede no write, and the gap refuses rollouts until the next replace load removes them.
