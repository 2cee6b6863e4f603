# A sole registry node with a wrong clock fixed a new cluster's time in the future

**Found by** the review of the fix of `sole-registry-clock-step`, and reproduced by an independent test of known limits.

**Symptom.** The registry's clock was 40 days ahead at its first start. Cluster time stayed there, against three correct store nodes, and writes to a source with a retention were dropped.

**Cause.** A sole node without a cluster id used its own clock alone, and the first commit made that time a floor.

**Fix.** That exception is deleted. The first commit waits for a store node's clock, as a restart does. No client can use the cluster earlier.

**Test.** `SoleRegistryClockTest.firstTimeIsThatOfTheStoreNodesIfTheOwnClockIsWrong`.

**Cost.** If the first store node's clock differs by over 200 ms, the registry waits for a third machine or a correction, and logs that.
