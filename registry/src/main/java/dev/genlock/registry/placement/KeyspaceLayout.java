package dev.genlock.registry.placement;

import dev.genlock.core.image.CacheMode;

/**
 * The shards and caches that a keyspace should have.
 *
 * @param reshardDelayNanos for how long the need for {@code shardCount} must last before a reshard
 *     starts
 * @param cacheMode applies to the shards that are not delayed
 */
record KeyspaceLayout(
    int shardCount, long reshardDelayNanos, CacheMode cacheMode, boolean isDelayed) {
  KeyspaceLayout(int shardCount, long reshardDelayNanos, CacheMode cacheMode) {
    this(shardCount, reshardDelayNanos, cacheMode, false);
  }
}
