# A replay undoes a push that replaced a forgotten delete (open)

**Found by** an independent tester of [the marks on stored rows](forgotten-delete-misorders-rows.md).

**Symptom.** A push replaces a record without a value at its event time, and the node forgets that record. A later row with an earlier `_created_time` than the push loses, but wins in a replay.

**Cause.** The push removes the mark, so only a node that has read the delete raises the row.

**Fix.** None was attempted, for lack of time. The store could pass the mark on to a row that replaces a marked one of its millisecond.

**Test.** `PartitionOrderTest.replayChangesNothingAfterAPushReplacedADelete`, expected to fail.
