# A replay accepts the future timestamps of all but the last 100 periods (open)

**Found by** the developer of [the fix for many future timestamps](bug-replay-after-many-future-timestamps.md).

**Symptom.** A replay accepts the records of the oldest ranges. By the code, it can then [undo a push](bug-replay-after-future-timestamp-undoes-push.md) with the same event time.

**Cause.** A checkpoint keeps 100 ranges per partition, and 1,000 of their markers per topic.

**Fix.** None is exact in bounded space. The log does not say when a record was appended, so any subset of n records that are hours apart may have been too early, and telling these histories apart takes n bits.
Merging ranges would reject valid records.

**Test.** `PartitionCursorTest.replayRejectsTheFutureTimestampsOfManySeparatePeriods`, expected to fail.
