# A keyspace of 2 MB was not cached on nodes with 11 GiB free

**Found by** [the run with 40M entities](../full-size-rollouts.md).

**Symptom.** The stores were 54% full and the zones were read 250,000 times a second, but kept three readers. A vector took 3.12 messages instead of 2.53.

**Cause.** `KeyspacePolicy` added caches only while a node stayed below 60%, whatever their size. It also took the voters' memory from their rows' sizes and a worst-case overhead, which exceeds what compact records take.

**Fix.** The policy scales the voters' estimate to the memory that the nodes report. Caches of one keyspace that take at most 1% of a node's table memory are added up to 80%, and kept up to 85%.

**Test.** `CachePlacementTest.smallKeyspaceIsCachedAndKeptWhereLargeOnesAreNot` and `cachesFitIntoTheMeasuredMemoryAlthoughTheEstimateIsHigher`. On the same cluster, the fixed registry added the caches 4 s after the reads began.

**Cost.** Every commit waits for its caches, so on such nodes the failure of any of them now stalls the small keyspace's writes, as it does on emptier ones.
