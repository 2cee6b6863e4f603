# The second of two upgraded nodes postdates a delete (open)

**Found by** an independent tester of [the fix for old checkpoints](old-checkpoint-loses-delete.md), which caused it.

**Symptom.** The node of an added column feeds the old generation a delete that supersedes a later row of its millisecond, which the first node saved. The key is `NOT_FOUND` there until the second node reads that row.

**Cause.** Each node starts the order base at its own start time. This concerns records whose timestamps precede the later start.

**Fix.** None was attempted, for lack of time. The change was not undone, because the deletes that it saves were lost for good.

**Test.** `PartitionCursorTest.nodesThatResumeEqualLegacyCheckpointsComputeEqualTimes`, expected to fail.
