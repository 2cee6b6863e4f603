# A replace load ended the lag for a missed delete

**Found by** an independent tester of the rollback gate.

**Symptom.** A key was deleted in the newer generation only. After a snapshot of that generation, the rollback passed and served the key.

**Cause.** The switch dropped the tombstone. The snapshot had deleted no live row, so the keys that it lacked did not count as deletes.

**Fix.** The shards report whether a version drops the tombstone of a key that another generation holds, which the registry records like a deleted row. No lag ends while the other generation is switching.

**Test.** `GenerationComparisonTest.deleteStaysMissedAfterASnapshotHasDroppedItsTombstone`.

**Cost.** One lookup per tombstone in a merge, and a new field from cluster version 3 on. After such a load, every key that only the target holds counts as a missed delete.
