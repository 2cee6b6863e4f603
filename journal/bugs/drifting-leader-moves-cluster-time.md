# Cluster time followed a drifting clock while a registry node was down

**Found by** an independent tester of the core.

**Symptom.** With one of three registry nodes down and the leader's machine 0.9% slow for 130 s, a gateway on it served a row as `PRESENT` 600 ms after its bound.

**Cause.** Of two clocks, a node follows the one that agrees with its own monotonic clock. Its own wall clock drifts with that, and so always agrees.

**Fix.** While both clocks are within 200 ms of cluster time, it follows the median of them and the store nodes' clocks. The drifting clock then leaves that range, as a stepped one does. Store nodes get no full vote, because one may share the wrong clock's machine.

**Test.** `ClusterClockTest.storeNodesExposeTheDriftOfOneOfTwoClocks` and `storeNodesOnTheSameMachineDoNotConfirmAStep`. They need the new method, so they were written with the fix.

**Cost.** While a registry node has only one peer, it sends a query for each lease or witness request.
