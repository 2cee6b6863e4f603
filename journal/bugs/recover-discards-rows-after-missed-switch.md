# A recovered replica that had missed a replace load served an empty shard

**Found by** an independent tester.

**How it showed.** A voter was down during a replace load, and the other two were then lost. After `shard recover`, the written rows that belong to both versions were `NOT_FOUND`, although that voter held them.

**Cause.** `TableReconciler` assumed that only a new shard of a reshard misses a switch, and switched to an empty table without a merge.

**Fix.** If the switch precedes the roster's `forcedRecoveryEpoch`, the primary first copies the served rows to the staged table (`MissedMerge`), so the shard loses the load as it loses any write. After a missed rollback it omits the undone load's rows. The unswitched table is the durable record of the work, so a new primary repeats it. The shard refuses reads and holds writes until it has switched. The loaded rows exist nowhere; the command names each source that lacks them.

A report from before the recovery can end the switch after it, so a version that is `SERVED` counts as missed whatever its epoch. That was found by reading, and has no test.

A second tester then rolled back to a version that the replica had missed, and read `NOT_FOUND`. A source now loses its archived versions unless the replica serves the last one that was replaced.

**Test.** `MissedSwitchRecoveryTest`, for one missed load, and for two of which the first was half loaded.

**Cost.** The shard holds the rows twice until the switch, without a check of table memory.

**Failed attempt.** Copying only the written rows left keys `NOT_FOUND` that both snapshots have, and the case script still failed.

**Not covered.** Archives were [merged only later](recover-empties-shard-after-missed-rollback.md). If the replica's version has expired from the catalog, its as-of time is unknown, and an undone load's rows are kept.
