# A recovered replica that had missed a data rollback served an empty shard

**Found by** an independent tester.

**Symptom.** After `shard recover` from a replica that was down during a `source rollback`, all 600 keys were `NOT_FOUND`, although that replica had them.

**Cause.** [`MissedMerge`](recover-discards-rows-after-missed-switch.md) read only the served table. The restored version's archive had left the image, so the shard deleted it.

**Fix.** From cluster version 3, a rollback's version records the table id of the archive that it copies. A recovered shard keeps that archive until it has switched, and merges it.
After a missed rollback or load with an earlier as-of time, it also merges the written rows of its other archives. Workers compute their stored features.

**Test.** `MissedSwitchRecoveryTest.recoveredReplicaRestoresItsArchivedRows` and `recoveredReplicaComputesTheStoredFeaturesOfARestoredSnapshot`.

**Cost.** The shard refuses reads and holds writes until it has read those archives.

**Not covered.** A rollback from before `cluster upgrade`, and the archives of versions that have expired. Several missed switches were [covered later](recover-turns-undone-load-into-writes.md). The command's warning names the source.
