# A pending write waited for a node that was known to be unreachable

**Found by** the simulator: seeds 110002950, 110003380 and 110004444 at commit 94719542, which block a store node's client port.

**How it showed.** Writes to that node's shards took 10 to 15 s, although the client knew 8 s after its first write that it needed a proxy. No answer was wrong.

**Cause.** The first attempt times out after 5 s, which starts a ping of 3 s. Attempts that began during the ping went to the node directly,
with the doubled timeout of 10 s. `ProxyFallback` applied the ping's result only to later requests.

**Fix.** When the ping times out and a proxy exists, the pending direct requests for the primary fail as `UNAVAILABLE`, as on a closed connection. Their retries use the proxy.

[A later fix](dead-connections-delay-write.md) closes the connection instead, whether or not a proxy exists.

**Test.** `LastingFaultTest.pendingWriteIsProxiedAsSoonAsTheProbeFails`. Not run on real processes.

**Cost.** If the node is only slow, and silent for a request's timeout and a ping's, its pending requests are repeated earlier than before.
