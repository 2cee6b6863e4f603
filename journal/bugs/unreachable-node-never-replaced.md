# A node that no peer reached kept its replicas for ever

**Found by** an independent tester.

**How it showed.** Its shards stayed under-replicated, and a second such node stopped their writes for good.

**Cause.** The node was excluded for 2 s and returned as a joiner, which nobody reported. Reports about a member that a majority needs were discarded.

**Fix.** A failed node pings the primaries of its shards and reports the silent ones. If it was excluded for stalls, the leader keeps it failed while it does, unless a shard with another primary needs it. The existing rules then replace it, and give it no new replicas. A report about a needed member counts if a spare node can take a copy. A node with a silent peer also pings four others, so the registry can tell which end of a link is cut off.

**Test.** `LastingFaultTest.nodeThatNoPeerReachesLosesItsReplicas`, `secondUnreachableNodeIsReplacedAtOnce` for four kinds of cut, and `unreachableNodeReturnsWhenItsLinksDo`. `FailureDetectionTest.suspectThatCompletesTheMajorityIsKept` required the bug, since its cluster has spare nodes. It is now two tests, with and without a spare node.

**Cost.** With one cut link, the excluded end stays out of all its shards until it is replaced or the link returns, where it used to rejoin those of other primaries.

**Failed attempt.** Without the pings to other peers, the second fault gave one report in each direction, and the healthy end was excluded first.
