# A blocked peer port stopped a cold recovery

**Found by** two simulator seeds: 150010098 at 79ae4caa, and 520 during the work on 0.4.0.

**Symptom.** After a restart of all store nodes, reads waited for as long as one node's peer port was blocked, although a connected majority could have served them. No answer was wrong.

In both seeds, the node with the blocked port ran the cold recovery and heard from no other member. The registry never excluded it, for two different reasons.

**First cause.** The node could not reach two of its four peers, and its two reports began 1.4 s apart. One link identifies neither end, so the registry excluded the peer, which ended that report.
The peer returned because a shard needed it, and by then only the other link was reported. The two healthy peers were excluded in turn for 20 s.

**Fix.** `StallReportTracker` remembers the links for which it recently excluded a node. If the present reports do not decide between two ends, it excludes the one that has already cost another peer its membership.
It is only a tie-breaker after the number of reporters, so a primary whose followers' disks hang one after the other is not blamed.
With it, seed 150010098 is the same until 24.6 s, excludes the right node then, and serves from 25.7 s instead of 43.2 s.

**Second cause.** One member had an empty disk, and no spare node existed. The registry ignores reports unless the shard can do without a member, and it counted only the recorded disks, two of three.
A cold recovery needs a live majority with only one recorded disk.

**Fix.** `MemberHealth.canSpareDurableMember` applies the rule of the cold recovery to a recovering shard.

**Failed attempt.** Staggered restarts of five simulated nodes, with nine delays, did not reproduce the first cause. Its test sends the reports to the registry directly.

**Test.** `FailureDetectionTest.nodeWhoseCutLinksAreReportedInTurnIsExcluded` and `LastingFaultTest.majorityWithAnEmptyDiskServesAfterARestartWithAnUnreachableMember`.

**Cost.** A new registry leader does not know the earlier exclusions, so it may exclude one healthy peer again.
