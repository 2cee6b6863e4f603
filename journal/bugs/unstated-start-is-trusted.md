# A session that states no start is trusted to have every record (partly open)

**Found by** the developer of [the check of late starts](first-stream-starts-after-snapshot.md).

**Symptom.** A snapshot is as of an hour ago, and the first session checkpoints position 60 without a start position. There is no gap, wherever it began.

**Cause.** A missing start counted as position 0.

**Fix.** Such an input counts from its first checkpoint. For a generation's first stream, the period since the replace or initial load is then a gap. It ends with a replay from position 0, or a checkpoint with `complete_since`, which the refusal names. That field is a time, because a position above 0 says nothing about the load.

**Still open.** A later session without a stated start is taken to continue the earlier streams, although it may read another input.

**Failed attempt.** Judging every session made `UnknownStartContinuityTest.secondProducerThatStatesNoStartLeavesAGap` pass, but failed `taskThatARescalingAddsNeedsNoStatement`, whose requests differ only in the writers' names. The documented rescaling of a running job would have blocked its rollbacks.

**Test.** `StreamStartContinuityTest.firstSessionThatStatesNoStartLongAfterTheSnapshotLeavesAGap`, `UnknownStartContinuityTest` and the oracle. `secondProducerThatStatesNoStartLeavesAGap` is expected to fail.

**Cost.** A first session whose first watermark is more than `max_lag` after the load must state its start, unless it checkpoints position 0 first.
