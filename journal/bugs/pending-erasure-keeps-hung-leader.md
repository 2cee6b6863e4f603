# Bug: pending-erasure-keeps-hung-leader

**Found by** an independent tester of the core. It reopened `registry-leader-disk-hangs`.

**How it showed.** While an erasure waited for a stopped node's purge, the registry leader's disk hung. No follower took over, and no read succeeded for 38 of 40 s.

**Cause.** The leader polls the store nodes about the purge every 250 ms, which needs no commit. They took each poll for an answer to their lease request, so they never turned to a follower.

**Fix.** A status request no longer counts as an answer, whichever part of the leader sends it. An `EpochNotice` still does, because only a leader that commits sends one.

**Test.** `LastingFaultTest.registryLeaderThatCannotCommitDuringAnErasureIsReplaced`. On real processes the outage is now 0.3 s.

**Cost.** None.
