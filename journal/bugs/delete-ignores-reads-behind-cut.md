# `deployment delete` ignores the reads of cut-off delegates

**Found by** an independent test of the lease delegates.

**How it showed.** After a partition of 70 s, an unforced deletion removed a deployment that four cut-off stores were serving.

**Cause.** A failed node counted as idle 63.1 s after its failure. With the delegates, it can serve until that failure is fenced.

**Fix.** `RecentReads` also counts every failure that was not yet fenced a minute ago. Fence times are only in the leader's memory, so in its first minute a leader refuses while any node is failed or has restarted within the minute.

**Test.** `LeaseDelegateTest.deletionIsRefusedUntilAMinuteAfterCutOffDelegatesAreFenced` and the test after it.

**Cost.** With a failed store node, an unforced deletion waits for a minute after each election.
