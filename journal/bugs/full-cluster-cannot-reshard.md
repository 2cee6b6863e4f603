# Bug: full-cluster-cannot-reshard

**Found by** the benchmark of a doubling in [cluster-changes.md](../cluster-changes.md).

**How it showed.** One keyspace filled 88% of three nodes. After three more had joined, its reshard was still refused for memory.

**Cause.** Both copies had to fit into 80% of each node, but loads may fill 90%.

**Fix.** A requested reshard has the limit of other requested work, 90%, at which the nodes already cancel a reshard. Automatic reshards keep 80%.

**Test.** `ReshardPlanningTest.nearlyFullClusterReshardsAfterItHasDoubled`. On real processes, a keyspace that filled 85% of three nodes was resharded on six.

**Cost.** Loads and backfills can be refused while such a reshard runs.

**Limit.** A reshard still needs room for a whole second copy. Shards that split one at a time would change the image and every client's routing.
