# A replay accepts all but the last 100 future timestamps of a partition (open)

**Found by** a review of the limits that earlier fixes admitted.

**Symptom.** After more than 100 such records, a replay accepts the first. By the code, it can then [undo a push](bug-replay-after-future-timestamp-undoes-push.md) with the same event time.

**Cause.** A checkpoint names at most 100 such offsets per partition, and 1,000 per topic.

**Fix.** None. An exact list is unbounded, and the log does not say when a record was appended. A topic with `message.timestamp.after.max.ms` of 4 minutes has no such records.

**Test.** `PartitionCursorTest.replayRejectsTheFirstOfManyFutureTimestamps`, expected to fail.
