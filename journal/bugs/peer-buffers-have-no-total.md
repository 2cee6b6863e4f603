# Bug: peer-buffers-have-no-total

**Found by** a review of `docs/limits.md`.

**How it showed.** Only in unit tests: the budget of a peer port accepted 128 MiB on each of 16 connections with a heap of 1 GiB. No node was seen to run out of memory this way, as each sender has a window.

**Cause.** `PortBudget.createForNodes` had no limit on bytes, and outbound connections had no budget.

**Fix.** Each port between nodes, and all connections that a node opens, have a budget of a quarter of the heap. A connection's own use does not count against it, because the client port's rule could refuse one large entry for ever.
The sum no longer grows with the number of peers: it is at most twice the budget, plus one connection's own limit.

**Tests.** `PortBudgetTest`, and `NettyNetworkTest.outboundConnectionsOfANodeShareABudget`.

**Cost.** Above the budget a connection is closed, and its messages are repeated.

**Limit.** One connection may still hold 128 MiB, which is all of the smallest heap.
