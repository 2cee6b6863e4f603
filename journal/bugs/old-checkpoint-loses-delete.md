# A delete misses a row from before a checkpoint of 0.2.0 (partly open)

**Found by** an independent tester of the Kafka connector's fixes.

**Symptom.** A new record without a value does not delete a row of its millisecond that 0.2.0 saved over 1,000 offsets before its checkpoint, if that row has microseconds or a later `_created_time`.

**Cause.** That checkpoint has no bound on event times, and its base omits the rows' created times.

**Fix.** `LegacyCheckpoint` supplies both. Event times are bounded by the limit on future times, which only costs reads. The [order base](replay-after-upgrade-undoes-push.md) starts at the present,
or at that limit after the old watermark if this is earlier.

**Test.** `PartitionOrderTest.deleteSupersedesARowBeforeACheckpointWithoutMarkers`. The tester's script failed before the fix and passes after it. The next test is expected to fail.

**Remaining.** The order base is [not raised before `cluster upgrade`](unmarked-raised-row-hides-later-offset.md). By the code, a row whose `_created_time` is after that start still survives, unless one of the 1,000 reread records has such a time too. The store cannot tell it from a later push, and a base in the future
would let deletes supersede the pushes of the next 5 minutes. For the same reason, a delete that was unread at the upgrade supersedes a push of its millisecond from before the node's start.
