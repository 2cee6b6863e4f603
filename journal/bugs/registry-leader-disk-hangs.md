# A registry leader whose disk hung kept leading

**Found by** an independent tester.

**How it showed.** With the leader's syncs blocked, no read or write succeeded for 40 s, and there was no election.

**Cause.** Ratis commits nothing beyond the leader's own flushed index, but its heartbeats need no disk.

**Fix.** That of `leader-cut-from-stores.md`, which needs nothing of the old leader.

**Test.** `LastingFaultTest.registryLeaderWhoseDiskHangsIsReplaced`.

**Cost.** The same.
