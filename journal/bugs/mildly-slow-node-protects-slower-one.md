# Bug: mildly-slow-node-protects-slower-one

**Found** as a lead in a review, and reproduced in a unit test.

**How it showed.** Of six nodes, one reported round trips of 800 ms and one of 110 ms. Neither was excluded.

**Cause.** Below 40 nodes, any second report of a slow network or processor counted as a shared overload.

**Fix.** A cause is shared if over a third of the nodes report it, as for silent nodes. Otherwise a node that is three times as slow as the rest is excluded.

**Test.** `SlowNodeTest.mildlySlowNodeDoesNotProtectAMuchSlowerOne`.

**Limit.** Two of up to five nodes still count as an overload, because the others could not take their load.
