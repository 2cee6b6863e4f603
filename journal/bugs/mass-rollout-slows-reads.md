# A mass rollout slowed reads and writes

**Found by** the benchmark of release 0.4.0.

**How it showed.** The window in which 1,200 deployments were promoted and rolled back set the capacity of `dense.yaml`, and write p99 was 84 to 391 ms.

**Cause.** The read loops [lost their CPUs](../read-loop-affinity.md) to background threads, and each node loop [followed the change in a few long tasks](../rollouts-and-the-node-loop.md).

**Fix.** Read loops are pinned. A large change is decoded off the node loop, and its routes are built in short steps.

**Test.** `RouteIndexTest.changeOfManyDeploymentsTakesSeveralStepsAndOneCommit`, `OrderedTasksTest`, `WriteTest.writeRequiresTheEpochOfAnOwnChangeButNotThatOfAPing`, and two tests of `LargeCatalogTest` show the mechanisms. Only the benchmark shows the latency.

**Still open** for writes: their p99 is 181 to 272 ms at 1,300,000 vectors/s. [The causes](../rollouts-and-the-node-loop.md#what-stands-in-the-way) are known.

**Cost.** A change of over 100 sources, views and deployments needs two more commits of the registry to reach the stores.
