# Bug: starved-registry-changes-leaders

**Open.**

**Found by** the [independent fault check](../fault-check-of-0.4.0.md).

**How it shows.** Eleven JVMs under load shared less than two cores. Twice the cluster was not fully replicated 90 s after a restart of all nodes. No answer was wrong.
In the first case the JVMs took 30 s to start, and the first leader another 43 s to lead. The followers then replaced the leader seven times in 34 s.
On two pinned cores, five of five such restarts missed the 90 s. With more CPU they took 24 to 74 s.

**Cause.** A follower starts an election when the leader has been [silent to most store nodes](leader-cut-from-stores.md) for 0.9 s. It cannot tell a starved leader from one that is cut off, and the new leader runs code that is not compiled yet.

**Tried.** Giving each new leader 5 s before any follower replaces it. In two clusters side by side, on two cores each, the followers started 32 elections in 6.5 minutes with it, and 32 without. Neither recovered within 90 s.

**Not tried.** One back-off for all followers, up to 80 s. After a few ordinary elections, a leader that is really cut off would then stay that long.

**Test.** `LastingFaultTest.registryLeaderWithoutCpuKeepsLeading`, expected to fail.
