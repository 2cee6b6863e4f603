# A sole registry and store nodes without a timeline waited for each other

**Found by** an independent tester of upgrades.

**How it showed.** After a restart, no store node registered, and the cluster time stayed unknown.

**Cause.** The store nodes waited for the history before they registered, and the registry read only the clocks of nodes that registered.

**Fix.** While its time is unknown, it also reads the clock of a node that sends an administrative call.

**Test.** `SoleRegistryClockTest.restartedNodeReadsTheClockOfAStoreNodeThatAsksForTheHistory`.

**Cost.** None.
