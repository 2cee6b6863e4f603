# A replay accepts all but the last 100 future timestamps of a partition

**Found by** a review of the limits that earlier fixes admitted.

**Symptom.** After more than 100 such records, a replay accepts the first. By the code, it can then [undo a push](replay-after-future-timestamp-undoes-push.md) with the same event time.

**Cause.** A checkpoint names at most 100 such offsets per partition, and 1,000 per topic.

**Fix.** `FutureTimestamps` keeps ranges of offsets and times instead of records. A range grows until an accepted record reaches its least time, so it holds no valid record, and lasts about as long as the producer's clock is ahead.
A future `_created_time` is kept in the same way. [The number of ranges is still limited](replay-after-many-future-periods.md).

**Test.** `PartitionCursorTest.replayRejectsTheFirstOfManyFutureTimestamps` and `replayRejectsExactlyTheFutureTimestampsAmongValidOnes`.

**Cost.** Up to three markers for a range. After a log truncation, another writer's range can reject a new record whose offset and time both lie in it.
