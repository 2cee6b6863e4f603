package dev.genlock.registry.placement;

import dev.genlock.core.image.ClusterImage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a keyspace needs another number of shards.
 *
 * <p>A reshard stalls the keyspace's writes for about one fence time. It is therefore proposed only
 * if the count is far from the ideal or does not divide among the nodes, and a shrink must stay
 * proposed for a day. A keyspace that is about to be cached on all nodes shrinks first.
 */
final class ShardCountPolicy {
  private static final long BYTES_PER_SHARD = 32 << 20;
  private static final long VIEW_BYTES_PER_CACHED_SHARD = 128 << 20;
  private static final double WRITTEN_ROWS_PER_SECOND_PER_SHARD = 2_000;
  private static final double READ_KEYS_PER_SECOND_PER_SHARD = 3_000;
  private static final int GROWTH_FACTOR = 2;
  private static final int SHRINK_FACTOR = 4;
  private static final int SHRINK_BEFORE_CACHING_FACTOR = 2;
  private static final long SHRINK_DELAY_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final long SHRINK_BEFORE_CACHING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Outlasts a bulk load, whose write rate would otherwise replace all caches. */
  private static final long CACHED_GROWTH_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** A shard count, and for how long the need for it must last before a reshard starts. */
  record Proposal(int shardCount, long delayNanos) {}

  private ShardCountPolicy() {}

  /**
   * Returns null if the current count should stay.
   *
   * @param withCaches whether the keyspace has, or is about to get, caches on all nodes
   */
  static @Nullable Proposal proposeCount(
      ClusterImage image, KeyspaceLoad measured, boolean withCaches) {
    int nodeCount = (int) ShardAllocator.countAssignable(image.nodes().values());
    int shardCount = measured.getShardCount();
    int idealCount = computeIdealCount(measured, nodeCount, withCaches);
    int setCount = Math.max(1, nodeCount / measured.voterCount());
    boolean hasTooFew = idealCount > GROWTH_FACTOR * shardCount;
    if (withCaches) {
      if (hasTooFew) {
        return new Proposal(idealCount, CACHED_GROWTH_DELAY_NANOS);
      }
      if (!measured.isCached() && idealCount * SHRINK_BEFORE_CACHING_FACTOR <= shardCount) {
        return new Proposal(idealCount, SHRINK_BEFORE_CACHING_DELAY_NANOS);
      }
    } else if (hasTooFew
        || (nodeCount == image.nodes().size()
            && isUnevenlySpread(shardCount, idealCount, setCount))) {
      return new Proposal(
          Math.min(
              roundUpToSets(idealCount, setCount), ShardAllocator.getInitialShardCount(nodeCount)),
          0);
    }
    return idealCount * SHRINK_FACTOR <= shardCount
        ? new Proposal(idealCount, SHRINK_DELAY_NANOS)
        : null;
  }

  /**
   * Returns at most the count that a new keyspace would get. Caches spread the reads whatever the
   * count, and each of them multiplies a shard's messages and roster changes. {@code withCaches},
   * the count therefore only spreads the primaries' work of sending rows and copies.
   */
  private static int computeIdealCount(KeyspaceLoad measured, long nodeCount, boolean withCaches) {
    double countForReads =
        withCaches
            ? (double) measured.viewByteCount() / VIEW_BYTES_PER_CACHED_SHARD
            : Math.max(
                (double) measured.byteCount() / BYTES_PER_SHARD,
                measured.readRate() / READ_KEYS_PER_SECOND_PER_SHARD);
    return Math.clamp(
        (long) Math.max(countForReads, measured.writeRate() / WRITTEN_ROWS_PER_SECOND_PER_SHARD),
        ShardAllocator.MIN_SHARD_COUNT,
        ShardAllocator.getInitialShardCount(nodeCount));
  }

  /**
   * Returns whether a keyspace is large enough for all {@code setCount} disjoint replica sets,
   * while the busiest holds a third more of it than the mean, which no move can correct.
   */
  private static boolean isUnevenlySpread(int shardCount, int idealCount, int setCount) {
    return idealCount > Math.max(shardCount, setCount)
        && 3 * Math.ceilDiv(shardCount, setCount) * setCount >= 4 * shardCount;
  }

  /** Gives each replica set the same number of shards, unless there are fewer shards than sets. */
  private static int roundUpToSets(int shardCount, int setCount) {
    return shardCount < setCount ? shardCount : Math.ceilDiv(shardCount, setCount) * setCount;
  }
}
