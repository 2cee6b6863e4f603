# A node without any peer link kept a healthy node excluded

**Found by** the simulator: seed 110001657 at commit 94719542.

**How it showed.** Of three store nodes, store-2 was excluded while its disk stalled, and store-3 lost its links to both others. Store-2 recovered, but never returned, and reads failed during the cut.
Two cuts suffice: first the link between two nodes, then the second link of the end that stays live. Writes then stall for as long as the cuts last. No answer was wrong.

**Cause.** An excluded node stays failed while it cannot reach a live peer. That peer was the faulty one, but is excluded only if another live node can take a copy.
Each decision waited for the other. The seed also shows `reshard-excludes-required-node`.

**Fix.** A peer that all other nodes report, at least two, keeps no node excluded (`StallReportTracker.isSuspectedByAllPeers`). The healthy node returns, and the existing rule excludes the isolated one.
Only the leader's failure detector changes, not the state machine.

**Test.** `LastingFaultTest.excludedNodeReturnsWhenItsPeerLosesItsLastLink`. Not run on real processes.

**Cost.** Writes still stall for the 5 s before a required node is excluded, and for the copy to the returning node. The rule needs a report from every other [running](dead-node-keeps-peer-excluded.md) node.
