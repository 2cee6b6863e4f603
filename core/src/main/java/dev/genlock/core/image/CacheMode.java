package dev.genlock.core.image;

/** Which nodes other than its voters hold the shards of a keyspace. */
public enum CacheMode {
  /** Every node that has the memory caches every shard. */
  ALL_NODES,
  /** Like {@link #ALL_NODES}, with delayed replicas, for which no commit waits. */
  DELAYED,
  /** Like {@link #DELAYED}, with most replicas in {@link Cell}s. */
  CELLS,
  /** Only a shard with more reads than its voters should answer gets caches. */
  HOT_SHARDS,
  NONE;

  public boolean isDelayed() {
    return this == DELAYED || this == CELLS;
  }
}
