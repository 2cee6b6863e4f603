# A registry leader that no store node reached kept leading

**Found by** an independent tester.

**How it showed.** With packets between the store nodes and the leader dropped, every read and write failed for as long as the cut lasted.

**Cause.** Leadership followed only the links between voters, and only the leader grants leases.

**Fix.** A store node asks a follower only after the leader has been silent. A follower that most store nodes have asked repeatedly for 0.9 s starts an election (`RedirectionMonitor`), by giving its own Ratis server the request of a handover.

**Test.** `LastingFaultTest.registryLeaderThatNoStoreReachesIsReplaced` and `stoppedStoresCauseNoElection`; `RatisLogTest.followerTakesOverFromALeaderThatSendsHeartbeats`.

**Cost.** A leader that is silent to most store nodes for other reasons, such as overload, loses its leadership too. Each follower backs off from 5 to 80 s. No message or rule changes.

**Rejected.** A leader that hands over when it hears few store nodes: it cannot tell that from their being down, and with a hung disk it cannot step down.
