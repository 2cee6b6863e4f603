# A replay accepts the future timestamps of all but the last 100 periods (open)

**Found by** the developer of [the fix for many future timestamps](replay-after-many-future-timestamps.md).

**Symptom.** A replay accepts the records of the oldest ranges. By the code, it can then [undo a push](replay-after-future-timestamp-undoes-push.md) with the same event time.

**Cause.** A checkpoint keeps 100 ranges per partition, and 1,000 of their markers per topic.

**Fix.** None is exact in bounded space. The log does not say when a record was appended, so any subset of n records that are hours apart may have been too early, and telling these histories apart takes n bits.
A checkpoint is bounded, and the store keeps nothing of a rejected record. These inexact remedies were weighed, and none was built:

| Remedy | Why not |
|---|---|
| Merge the oldest ranges | It rejects the valid records between them, which a new generation then lacks |
| Accept the records of a merged range, but let none raise the base | Valid rows get created times far below their timestamps, and lose to older loads and to rows of other partitions |
| Refuse a replay of offsets whose ranges were dropped | No new generation could read the topic's history |
| Keep more ranges | It only moves the limit |

**Test.** `PartitionCursorTest.replayRejectsTheFutureTimestampsOfManySeparatePeriods`, expected to fail.
