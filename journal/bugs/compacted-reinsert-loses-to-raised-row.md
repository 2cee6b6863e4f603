# After compaction, a reinserted row loses to an earlier one

**Found by** an independent tester of the Kafka connector's fixes.

**Symptom.** Delete, row, restart, delete and row, with one event time and their own `_created_time`, serve the first row if compaction has removed the deletes. A random workload of such keys had 55 of 12,049 wrong.

**Cause.** The first row was raised to the time of its offset. The node reads no delete, so the second keeps its lower stated time.

**Fix.** The first row [keeps its stated time in the store](forgotten-delete-misorders-rows.md), and the second is compared with that.
If the second states a lower time, it still loses: nothing in the compacted log shows that a delete lay between them.

**Test.** `PartitionOrderTest.rowAfterACompactedDeleteSupersedesARaisedRow`. The tester's script failed before the fix and passes after it.
