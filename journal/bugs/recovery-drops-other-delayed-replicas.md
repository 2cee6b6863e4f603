# `shard recover` deleted the other delayed replicas before the chosen one was on disk

**Found by** an independent test of recoveries.

**Symptom.** The voters had lost their disks, and the chosen delayed replica was killed during its first checkpoint. The second recovery found no rows, although another delayed replica had run all the time.

**Cause.** `ReplicaSet.updateReplica` removed a delayed replica as soon as the roster's `forcedRecoveryEpoch` changed.

**Fix.** A complete one stays while the roster is `recovering`. It keeps its old roster, ignores all messages and reports that it does not serve, so no discarded entry reaches another replica. The end of the recovery removes it as before.

**Test.** `DelayedReplicaTest.secondRecoveryContinuesFromAnotherReplicaIfTheFirstSavedNothing`.
