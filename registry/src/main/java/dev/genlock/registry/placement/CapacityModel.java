package dev.genlock.registry.placement;

import dev.genlock.core.image.MemoryLimits;
import dev.genlock.core.image.NodeInfo;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * How much of a store node's table memory each kind of work may fill, and how much memory rows
 * take. Row sizes are always measured; only the tables' own overhead is a constant.
 */
public final class CapacityModel {
  /** Padding and the index at its lowest load factor, less what a compact record saves. */
  private static final int OVERHEAD_BYTES_PER_ROW = 16;

  /**
   * The heap that a store node needs for each replica. Replicas then take at most a quarter of the
   * catalog's share, and leave the rest to definitions.
   */
  private static final long HEAP_BYTES_PER_REPLICA = 1 << 20;

  /** A cache is small up to this share of a node's table memory. */
  private static final double SMALL_CACHE_FRACTION = 0.01;

  /** The uses of memory, in the order in which they yield to each other. */
  public enum Limit {
    /** No cache is added beyond this. */
    NEW_CACHE(0.6),
    /** A node gives up its caches beyond this. */
    KEPT_CACHE(0.75),
    /**
     * Optional copies: the moves that balance the nodes, an automatic reshard's second copy, and a
     * new small cache.
     */
    REDISTRIBUTION(0.8),
    /** A node gives up even its small caches beyond this. */
    KEPT_SMALL_CACHE(0.85),
    /** Backfills, loads, rollbacks and requested reshards. The node itself stops them here. */
    BACKGROUND(MemoryLimits.BACKGROUND_FRACTION),
    /** Copies that restore the replication factor or empty a draining node. */
    REPAIR(0.95);

    private final double fraction;

    Limit(double fraction) {
      this.fraction = fraction;
    }

    public long getBytes(long memoryLimitBytes) {
      return (long) (fraction * memoryLimitBytes);
    }
  }

  private CapacityModel() {}

  /** Returns the memory of {@code rowCount} rows whose keys and values have {@code byteCount}. */
  public static long getTableBytes(long rowCount, double byteCount) {
    return (long) Math.ceil(byteCount + (double) OVERHEAD_BYTES_PER_ROW * rowCount);
  }

  /**
   * Returns the memory use up to which a node adds, or with {@code isCached} keeps, its caches of
   * one keyspace. Small ones yield last: they save as many messages as large ones, and free little.
   */
  static long getCacheLimitBytes(long cacheBytes, boolean isCached, long memoryLimitBytes) {
    boolean isSmall = cacheBytes <= SMALL_CACHE_FRACTION * memoryLimitBytes;
    Limit newLimit = isSmall ? Limit.REDISTRIBUTION : Limit.NEW_CACHE;
    Limit keptLimit = isSmall ? Limit.KEPT_SMALL_CACHE : Limit.KEPT_CACHE;
    return (isCached ? keptLimit : newLimit).getBytes(memoryLimitBytes);
  }

  /** Returns the table memory of all nodes that may hold replicas, whether or not they are live. */
  public static long sumMemoryLimits(Collection<NodeInfo> nodes) {
    return nodes.stream()
        .filter(node -> !node.draining())
        .mapToLong(NodeInfo::memoryLimitBytes)
        .sum();
  }

  /** Returns the replicas, voters and caches together, that a store node's heap allows. */
  static long getMaxReplicaCount(long heapBytes) {
    return heapBytes / HEAP_BYTES_PER_REPLICA;
  }

  /** Explains why {@code nodeCount} nodes cannot hold the voters of {@code shardCount} shards. */
  static @Nullable String findHeapShortage(
      int shardCount, int voterCount, int nodeCount, long minHeapBytes) {
    long replicaCount = Math.ceilDiv((long) shardCount * voterCount, nodeCount);
    return replicaCount <= getMaxReplicaCount(minHeapBytes)
        ? null
        : "the cluster would have %d shards and each store node %d replicas, but the smallest heap of %d MiB allows %d; add nodes, raise their --memory, or use fewer shards"
            .formatted(
                shardCount, replicaCount, minHeapBytes >> 20, getMaxReplicaCount(minHeapBytes));
  }

  /**
   * Returns how many of a keyspace's {@code shardCount} shards one node may hold: all of a compact
   * keyspace, or its share of at most five voters each.
   */
  public static long estimateReplicaCount(int shardCount, int nodeCount) {
    return Math.min(
        shardCount,
        Math.max(
            4L * KeyspacePolicy.getCompactShardCount(nodeCount),
            Math.ceilDiv(5L * shardCount, Math.max(1, nodeCount))));
  }
}
