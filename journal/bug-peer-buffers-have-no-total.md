# Bug: peer-buffers-have-no-total

**Found by** a review of `docs/limits.md`.

**How it shows.** Only in a unit test: the budget of a peer port accepts 128 MiB on each of 16 connections with a heap of 1 GiB. No node was seen to run out of memory this way, as each sender has a window.

**Cause.** `PortBudget.createForNodes` has no limit on bytes, and outbound connections have no budget.

**Open.** No fix was tried. The client port's rule closes the connections above an equal share, which between nodes could refuse one large entry for ever.

**Test.** `PortBudgetTest.buffersOfAllPeersFitIntoTheHeap`, expected to fail.
