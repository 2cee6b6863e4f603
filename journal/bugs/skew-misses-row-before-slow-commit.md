# skew reported a correct read as a mismatch

**Found by** the [independent fault check](../fault-check-of-0.4.0.md), in 1 of 23,910 vectors.

**How it showed.** One write held two rows of a key, and took 3 s because a store node was killed. A read in that time got the previous row, which is right. `skew` exited with 1.

**Cause.** To save memory, `KeyTimeline` kept only two versions before a read's margin. Both were of that one commit, so the row before it was gone. Training sets were not affected, because they need only the last.

**Fix.** It drops the versions that a commit itself supersedes. The recorded history of that run then has no mismatch, and one more vector with timing skew.

**Test.** `KeyTimelineTest.theRowBeforeACommitOfSeveralRowsIsKept`.
