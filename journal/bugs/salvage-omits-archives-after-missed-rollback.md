# A salvage lacked the restored rows of a replica that had missed a rollback

**Found by** the developer who fixed salvage-empties-shard-after-missed-load, and reproduced by another on real processes.

**How it showed.** One of four store nodes was down during a `source rollback`. After `salvage --accept-data-loss` from it and one other, 230 of 560 keys were `NOT_FOUND`, although its archives held them. From that node alone, they had the undone load's values, although the registry's directory had the rollback.

**Cause.** A salvage discarded all archives, and took the data version only from the shards.

**Fix.** It rebuilds the archives of shards with too few replicas, and selects their rows with `MergeInput`, as `shard recover` does. Such a salvage saves at least the layout's served version. Both now omit an undone load that has the same as-of time as the restored version, also if there is no archive.

**Test.** `SalvageRollbackEndToEndTest`, and `RowSpoolTest.rollbackThatEveryShardMissedIsApplied`.

**Cost.** Temporary space for those archives, and for a copy of the shard's rows per missed or staged version.
