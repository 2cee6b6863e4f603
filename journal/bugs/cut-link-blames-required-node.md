# Bug: cut-link-blames-required-node

**Found** as a lead: with three store nodes, a cut link and a restart, a write took 10 s. The simulator gave 6 s.

**How it showed.** One end of the cut link was excluded, and the other restarted. The first was readmitted meanwhile, so both were live, and writes stalled.

**Cause.** The two ends reported each other, and the registry chose by id. Some shards needed the chosen node, so its exclusion was deferred by 5 s, although none needed the other.

**Fix.** Among equally reported nodes, the registry excludes one that no shard needs.

**Test.** `LastingFaultTest.restartAtOneEndOfACutLinkStallsWritesOnlyBriefly`.

**Limit.** While the third node is down, no two nodes are connected, and writes wait for its restart.
