# `shard recover` emptied a shard whose delayed replicas held every row

**Found by** an independent test of recoveries. 0.4.0 has it too.

**Symptom.** The three voters restarted with empty disks. The command said that no live node held a row, all keys were then `NOT_FOUND`, and the delayed replica dropped its copy.

**Cause.** Delayed replicas did not report their logs, and each was deleted at a forced recovery.

**Fix.** One that holds all sources and has finished its snapshot is a candidate like a cache, and becomes the voter if it is chosen. Members of cells hold only some sources, so there the reserve supplies the rows.

**Test.** `DelayedReplicaTest.forcedRecoveryContinuesFromAReplica` and `CellTest.forcedRecoveryContinuesFromAReplicaWithAllSources`.

**Changed check.** `DelayedReplicaTest.replicasDiscardTheEntriesThatAForcedRecoveryLoses` now names the outdated voter in its command, because the request would choose a replica and lose nothing. Its assertions are the same.
