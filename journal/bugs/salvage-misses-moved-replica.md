# A salvage missed a shard that had just moved

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** All nodes were killed just after a shard had moved to three other nodes. `salvage` looked only at the old voters, which had deleted it.

**Cause.** The layout was saved only by a timer of one second.

**Fix.** A node deletes its replica of an existing shard only once it has saved a layout with the new voters.

**Test.** `SavedLayoutTest.votersOfAMovedShardAreSaved`.

**Cost.** The deletion follows one sync and up to one tick later.

**Not covered.** Writes within that sync, until [salvage-misses-last-moments](salvage-misses-last-moments.md).
