# A second erasure left rows on a follower

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** After an erasure, its drop, a restart of one node and a replay, `erase --wait` left the value in that node's checkpoint.

**Cause.** The first erasure's removals hid the replayed row on the primary, but not on the node that had forgotten them. The sweep scans only the primary.

**Fix.** That of [replay-after-drop-hidden-in-archive](replay-after-drop-hidden-in-archive.md). An archive's rows now depend on the log alone.

**Test.** `SweeperTest.secondErasureReachesAReplicaThatRestartedAfterTheFirst`.

**Cost.** None.
