# A dead node let an isolated node keep its peer excluded

**Found by** an independent tester of [the fix for isolated nodes](isolated-node-keeps-peer-excluded.md).

**Symptom.** With a fourth store node down, the same two cuts stalled all writes for the 50 s that were observed.

**Cause.** The rule needed a report from every registered node, and a dead one sends none.

**Fix.** A node that is marked failed and sends no heartbeats does not count. Two reports are still required.

**Test.** `LastingFaultTest.deadNodeDoesNotKeepThePeerOfAnIsolatedNodeExcluded`.

**Cost.** None.
