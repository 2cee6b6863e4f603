# A session that states no start is trusted to have every record (open)

**Found by** the developer of [the check of late starts](bug-first-stream-starts-after-snapshot.md).

**Symptom.** A snapshot is as of an hour ago, and the first session checkpoints position 60 without a start position. There is no gap, wherever it began.

**Why it is open.** A session that read from position 0 and one that read from 50 send the same checkpoints, so the right answer cannot be known. Refusing both would refuse every HTTP session that follows a load by more than `max_lag`, as it cannot state a start.

**Test.** `StreamStartContinuityTest.firstSessionThatStatesNoStartLongAfterTheSnapshotLeavesAGap`, expected to fail.
