# A primary whose client port is blocked keeps its shards

**Found by** the simulator, in most seeds that block a store node's client port.

**How it showed.** Reads moved to other replicas, but writes to that node's shards waited for as long as the port was blocked.

**Cause.** Clients write and scan only at primaries. The node reaches its peers and the registry, so nothing reports it.

**Fix.** If a node answers neither a request nor the ping after it, the client wraps its requests for that node in a `Proxy` to the other nodes, in turn (`ProxyFallback`).
That node checks the caller's roles and passes the request on over its peer link (`RequestProxy`). The primary runs it through the code of its client port, so fencing and limits are the same.
A proxied request can be lost, late or repeated, as a direct one already could. The first frame from the node ends the detour. It needs cluster version 3.

**Rejected.** A client's report to the registry would let one badly connected client evict healthy nodes.

**Tests.** `LastingFaultTest.writesAvoidANodeWhoseClientPortIsBlocked` and the two tests after it. `LastingCut` now checks writes under this cut too, and `RoleMatrixTest` the roles.
On real processes with that port's packets dropped, the first write took 3.5 s and later ones about 0.06 s, and a backup had every row.

**Cost.** One request and two peer messages. The detour begins after a write's timeout of 5 s and a ping's of 3 s, with the next attempt, or at once if the port refuses connections.
