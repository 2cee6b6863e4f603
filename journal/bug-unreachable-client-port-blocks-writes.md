# A primary whose client port is blocked keeps its shards

**Open.**

**Found by** the simulator, in most seeds that block a store node's client port.

**How it shows.** Reads move to other replicas, but writes to that node's shards wait for as long as the port is blocked.

**Cause.** Clients write only to primaries. The node reaches its peers and the registry, so nothing reports it.

**Not tried.** A client's report would let one badly connected client evict healthy nodes. Forwarding writes through another node needs new messages, and must keep the order of corrections and the fencing of sessions. Both are new features.

**Test.** `LastingFaultTest.writesAvoidANodeWhoseClientPortIsBlocked`, which is expected to fail. `LastingCut` checks only reads under this cut.
