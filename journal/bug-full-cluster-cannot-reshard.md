# Bug: full-cluster-cannot-reshard

**Found by** the benchmark of a doubling in [cluster-changes.md](cluster-changes.md).

**How it shows.** One keyspace fills 88% of three nodes. After three more have joined, its reshard is still refused for memory.

**Cause.** All shards of a keyspace switch in one epoch, so both copies must fit into 80% of each node.

**Open.** No fix was tried. It needs shards that split one at a time, which changes the image and every client's routing.

**Test.** `ReshardPlanningTest.nearlyFullClusterReshardsAfterItHasDoubled`, expected to fail.
