# A drain under its old idempotency key did nothing after a restore

**Found by** reading the code of [the fix that restores the keys](rollback-retry-acts-twice-after-restore.md).

**How it showed.** In the catalog's tests, the repeated drain was acknowledged, and the new cluster's node was not draining.

**Cause.** A backup has the replies to all changes, but neither nodes nor shards.

**Fix.** From cluster version 3, the reply to a drain, a node's removal, a shard's recovery or a reshard's cancellation is marked, and a restore omits it.

**Test.** `RestoredCatalogTest.drainUnderItsOldKeyActsOnTheNewCluster`.

**Not bugs.** By the code, a reshard that is accepted saves no reply. The repeat of a `source rollback` that was unfinished at the backup gets its first reply, `MERGING`, and the wait for it then fails with `NOT_FOUND` and names `source versions` (`unfinishedRollbackOfDataUnderItsOldKeyIsNeverReportedAsServed`).
Executing it again could roll back twice, because the backup may hold the rows from after it.
A refusal by the leader (`Command.Refuse`) is never marked, so a restore keeps it. It does not stop a reshard, which reads the key only if it is refused again (`reshardThatTheOldLeaderRefusedActsOnTheNewClusterUnderItsKey`).

**Cost.** One field in the snapshot.
