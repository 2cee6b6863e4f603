package dev.genlock.registry.placement;

import dev.genlock.core.image.CacheMode;

/**
 * The shards and caches that a keyspace should have.
 *
 * @param reshardDelayNanos for how long the need for {@code shardCount} must last before a reshard
 *     starts
 */
record KeyspaceLayout(int shardCount, long reshardDelayNanos, CacheMode cacheMode) {}
