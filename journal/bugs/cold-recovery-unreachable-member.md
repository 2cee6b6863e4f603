# One unreachable node stopped a restarted cluster

**Found by** an independent tester.

**How it showed.** After a restart of all stores with one peer port blocked, no write succeeded until that node was killed.

**Cause.** Only a reader that blocked a commit was reported. Neither a cold recovery nor a commit that waited for a durable member outside `readers` named anyone.

**Fix.** Every wait on a peer tells `SilenceDetector` after 0.5 s: `PeerStream`, `ColdRecovery` and `ShardExporter`. It pings the peer, and reports it as a `Stall` after 2.5 s without a pong. A peer answers pings without its disk or replicas, so a slow one is not reported. The registry also accepts reports about joiners.

**Test.** `LastingFaultTest.coldRecoveryExcludesAnUnreachableMember`, and `majorityServesAfterARestartWithAnUnreachableMember` for cuts in one or both directions and of the peer port alone.

**Cost.** Five pings a second to each peer whose reply is overdue. No new message.
