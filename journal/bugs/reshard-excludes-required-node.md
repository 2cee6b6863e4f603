# A reshard got the healthy end of a cut link excluded

**Found by** the simulator: seed 110001657 at commit 94719542, which still failed after the fix of `isolated-node-keeps-peer-excluded`.

**How it showed.** During a reshard on three store nodes, one node was failed and a second lost both its links. The registry excluded the third, healthy one.
After the first had returned, the two healthy nodes were excluded in turn, and writes stalled for as long as the cut lasted. No answer was wrong.

**Cause.** A report of a durable replica counts only if the shard can spare it or another node can take a copy. A report of a primary that imports the shard's rows
counted always, even if that node was such a replica too. With one reported link, the registry chose an end by id.

**Fix.** The same condition applies to importing primaries (`StallReportTracker.retainResolvable`). The decision then waits for the third node.

**Failed attempt.** Preferring a node that all others report left the seed failing: the node that had just returned reported nobody.

**Test.** `LastingFaultTest.reshardCausesNoExclusionWhileOnlyTwoNodesAreLive`. Not run on real processes.

**Cost.** None known: the shard could not commit after that exclusion either.
