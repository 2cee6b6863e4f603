# Bug: slow-link-not-detected

**Found by** a review of [slow-nodes.md](../slow-nodes.md), and reproduced in the simulator.

**How it showed.** With a delay of 300 ms from one store node to another, writes were still slow after 30 s.

**Cause.** A node reported itself only if many of its links were slow, and a primary reports a member only after a stall of 1 s.

**Fix.** A node reports the one peer whose shortest round trip in 3 s is over 100 ms and three times that of any other. If both ends name each other, the one with the greater id is a slow node, under the existing rules and limits.
Both keep probing the link, so the exclusion lasts as long as the fault. It needs cluster version 3.

**Tests.** `LastingFaultTest.writesRecoverFromOneSlowLink` and `endOfASlowLinkIsNamedAndStaysExcludedUntilTheLinkRecovers`; `SlowNodeTest.slowLinkCountsOnlyIfBothEndsReportIt`. It was not run on real processes.

**Cost.** A healthy replica is given up while the link is slow, and readmitted if a shard needs it. One more cause and field in `SlowNode`.

**Limit.** A node with several slow links, but too few to report its network, reports none. A link that is late only now and then is not reported.
