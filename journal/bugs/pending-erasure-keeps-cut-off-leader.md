# Bug: pending-erasure-keeps-cut-off-leader

**Found by** an independent tester of the core.

**How it showed.** During an erasure's purge, the registry leader was cut off from the other voters, but not from the store nodes. They stayed with it after the election, and no read succeeded for 18 of 20 s.

**Cause, fix, test and cost.** Those of [pending-erasure-keeps-hung-leader](pending-erasure-keeps-hung-leader.md). On real processes the outage is now 0.1 s.

The old leader also logged the end of its leadership only when the cut healed. That was not traced; it can grant no lease meanwhile.
