# A node with a cut link returned once its replicas had moved

**Found by** the simulator, in a seed that blocked a store node's peer port. That node still reached the peers to which it opens the shared connection itself.

**How it showed.** The node was excluded at 19.5 s and replaced at 26.5 s. It then returned, got replicas again at 31.7 s, and stalled a write for 7.5 s.

**Cause.** An excluded node probed the primaries of its shards, or without shards the four nodes that follow it. The peers that it could not reach were then no longer among them.

**Fix.** It also keeps probing the peers that it has found silent, for as long as they are live.

**Test.** `LastingFaultTest.nodeWithOneCutLinkStaysExcludedAfterItsReplacement`.

**Cost.** Such a node holds no replicas until its link returns. A new registry leader does not know of the exclusion, and admits it once more.
