# A salvage dropped the rows of a recovered shard whose merge had not ended

**Found by** an independent tester of `shard recover` and `salvage`.

**Symptom.** All nodes stopped just after `shard recover` from a replica that had missed a replace load. `salvage` exited 0, and after the restore 2,491 of 3,000 acknowledged writes were `NOT_FOUND`.

**Cause.** The recovered roster has one voter, so the shard counted as complete. Only incomplete shards supplied their older rows for a missed data version.

**Fix.** A recovered shard supplies them too, for the versions that its primary would merge: `DataVersion.mayPrecedeRecovery`.

**Test.** `RowSpoolTest.recoveredShardKeepsItsRowsBeforeItsMergeHasEnded`.

**Cost.** A salvage needs temporary space for the archives of every shard that was ever recovered.
