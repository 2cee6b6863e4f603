# After compaction, a reinserted row loses to an earlier one (open)

**Found by** an independent tester of the Kafka connector's fixes.

**Symptom.** Delete, row, restart, delete and row, with one event time and their own `_created_time`, serve the first row if compaction has removed the deletes. A random workload of such keys had 55 of 12,049 wrong.

**Cause.** The first row was raised to the time of its offset. The node reads no delete, so the second keeps its lower stated time.

**Fix.** None. It needs the flag of [the forgotten delete](bug-forgotten-delete-misorders-rows.md).

**Test.** `PartitionOrderTest.secondRowAfterAForgottenDeleteSupersedesTheFirst`, expected to fail, has the records that the node reads.
