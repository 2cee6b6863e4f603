# A replay revives a row that another topic deleted (open)

**Found by** an independent tester of [the marks on stored rows](forgotten-delete-misorders-rows.md).

**Symptom.** Another topic deletes a row with a `_created_time` in its millisecond, by a record without a value. A replay of the row's topic serves it again.

**Cause.** A mark does not name its partition, so the node takes the tombstone for an earlier record of its own.

**Fix.** None was attempted, for lack of time. The mark could hold a hash of its partition.

**Test.** `PartitionOrderTest.replayRevivesNoRowThatAnotherTopicDeleted`, expected to fail.
