# Order bases exceeded the limit of a checkpoint

**Found by** an independent tester of [the order base](replay-after-upgrade-undoes-push.md), which had caused it.

**Symptom.** A replay of 4,096 partitions, whose rows were created after their timestamps, exited with `LIMIT_EXCEEDED` at each start.

**Cause.** Each base had gained a marker.

**Fix.** A checkpoint above the limit saves the greater of the two as its only base.

**Test.** `PartitionCursorTest.basesOfAReplayOfTheMostPartitionsFitInACheckpoint`.

**Cost.** A node that resumes such a checkpoint creates rows as late as the order base.
