# Voters that returned after `shard recover` deleted the only copies of the lost writes

**Found by** an independent test of known limits.

**Symptom.** Two voters were only down when their shard was recovered from the third. They returned with intact disks, and an acknowledged row was then in no file.

**Cause.** A replica that may have diverged was replaced by an empty one once the new primary reached it. It was also deleted if its node had left the roster, or if a reshard had replaced the shard.

**Fix.** On all three paths the disk first copies the replica's checkpoint, entries and row files to `quarantine-shard-*`, a store directory with that one shard. `salvage` reads such directories, and counts all their shards as incomplete.
A copy records the erasure that its checkpoint follows, and only the purge of a later one deletes it.

**Rejected.** Writing the rows into the recovered shard makes writes appear that reads have reported absent, and needs the deletes that the shard has forgotten since. Hard links are no copy, because segments are reused and deleted files are truncated.
A replica that waits for free space would keep the node's shared log from being deleted, and so fill the disk.

**Test.** `ForcedRecoveryTest.returningVotersKeepTheRowsThatTheRecoveryLost` and the two tests after it, `DiskPurgeTest.quarantinedShardStaysUntilALaterErasure`, and `QuarantinedReplicaEndToEndTest`, which salvages and restores the rows.

**Cost.** The copy takes the shard's size until an operator deletes it, and the replica rejoins only after it. The node writes no checkpoint meanwhile. A node that was down during a reshard of a keyspace that was ever recovered makes a needless copy.

**What remains** is [quarantine-yields-to-erasure](quarantine-yields-to-erasure.md).
