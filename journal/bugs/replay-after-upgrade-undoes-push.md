# A replay of records that 0.2.0 saved can undo a push

**Found by** an independent tester of the Kafka connector's fixes.

**Symptom.** One row had a `_created_time` 2 minutes ahead. A push replaced a later row without one, at its event time, and a replay after the upgrade undid that push.

**Cause.** [A row's own created time raised the base](../kafka-ordering.md#deletes-within-a-millisecond), so the replay computed later times than 0.2.0 did.

**Fix.** A partition has two bases. Rows take their time from that of 0.2.0, which only timestamps raise. A `_created_time` raises the order base, which applies only to records without a value and the rows that follow them in their millisecond.
A checkpoint holds it as a marker where it is the greater.

**Test.** `PartitionCursorTest.replayComputesNoLaterTimeThanTheEarlierRelease`. The tester's script failed before the fix and passes after it.

**Remaining.** [A push in the millisecond of its key's delete](replayed-old-delete-undoes-push.md).

**Rejected.** Keeping the offset up to which 0.2.0 read, and its rules before it. A new generation that reads those records would then lose the deletes that 0.2.0 lost.
