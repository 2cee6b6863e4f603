package dev.genlock.registry.placement;

import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Keyspace;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides the shard count and the caches of every keyspace, as a function of the measured load. The
 * reshard and cache planners only move towards its result. See journal/keyspace-layout.md.
 *
 * <p>A vector has a key in several keyspaces. If every node caches all of them but the largest, the
 * node that holds the vector's key of the largest answers alone. A keyspace therefore has one of
 * two shapes:
 *
 * <ul>
 *   <li><em>Compact</em>, if it fits on every node beside the smaller ones. It has few shards,
 *       because each cached shard costs every node messages, and is cached while it is being read.
 *       A new keyspace starts so. The largest stays so while it is small, which saves its reshard.
 *   <li><em>Spread</em> over all nodes, with caches only for hot shards.
 * </ul>
 */
final class KeyspacePolicy {
  private static final int MIN_SHARD_COUNT = 6;
  private static final int SPREAD_SHARDS_PER_NODE = 2;

  /** Up to this size, fewer shards make reads and writes cheaper; see journal/read-batching.md. */
  private static final int MAX_SMALL_NODE_COUNT = 8;

  /** A keyspace is large above this share of a node's table memory, or above the next constant. */
  private static final double LARGE_MEMORY_FRACTION = 0.25;

  private static final long LARGE_BYTES = 1L << 30;
  private static final long BYTES_PER_SPREAD_SHARD = 32 << 20;
  private static final long BYTES_PER_COMPACT_SHARD = 128 << 20;
  private static final double WRITTEN_ROWS_PER_SECOND_PER_SHARD = 4_000;
  private static final double READ_KEYS_PER_SECOND_PER_SHARD = 3_000;

  /** Keys per second below which the messages of a keyspace do not matter. */
  private static final double MIN_READ_RATE = 200;

  /** Rows per second that any node can apply for a few percent of one core. */
  private static final double MAX_UNCONDITIONAL_CACHE_WRITE_RATE = 50_000;

  /** The cost of a request and its reply, in units of applying one row to a cache. */
  private static final double MESSAGE_COST_IN_ROWS = 12;

  private static final int GROWTH_FACTOR = 2;
  private static final int SHRINK_FACTOR = 4;
  private static final long SHRINK_DELAY_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final long SHRINK_BEFORE_CACHING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Outlasts a bulk load, whose write rate says nothing about the keyspace's later needs. */
  private static final long COMPACT_GROWTH_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Outlasts a pause of the reads, or the loss of a zone. */
  private static final long UNDELAY_NANOS = TimeUnit.HOURS.toNanos(1);

  private final ClusterCapacity capacity;
  private final int nodeCount;

  KeyspacePolicy(ClusterCapacity capacity) {
    this.capacity = capacity;
    nodeCount = Math.max(1, capacity.getNodeCount());
  }

  /**
   * Returns the shard count of a new keyspace. With about as many shards as a relay group has
   * members, each member relays one.
   */
  static int getCompactShardCount(int nodeCount) {
    return nodeCount <= MAX_SMALL_NODE_COUNT
        ? getSpreadShardCount(nodeCount)
        : Math.max(MIN_SHARD_COUNT, (int) Math.ceil(Math.sqrt(nodeCount)));
  }

  /** Returns the count that loads all nodes equally, also after the cluster has doubled. */
  static int getSpreadShardCount(int nodeCount) {
    if (nodeCount > 0 && nodeCount <= MAX_SMALL_NODE_COUNT) {
      return Math.ceilDiv(MIN_SHARD_COUNT, nodeCount) * nodeCount;
    }
    return Math.clamp(
        SPREAD_SHARDS_PER_NODE * (long) nodeCount, MIN_SHARD_COUNT, ShardAllocator.MAX_SHARD_COUNT);
  }

  /** Returns the layouts by keyspace id, in the order in which keyspaces get memory for caches. */
  Map<Integer, KeyspaceLayout> computeLayouts(List<KeyspaceLoad> keyspaces) {
    Comparator<KeyspaceLoad> bySize = Comparator.comparingLong(KeyspaceLoad::memoryBytes);
    double usedBytes =
        keyspaces.stream().mapToDouble(load -> load.memoryBytes() * getVoterShare(load)).sum()
            * capacity.computeMeasuredMemoryRatio();
    Map<Integer, KeyspaceLayout> layouts = new LinkedHashMap<>();
    for (KeyspaceLoad load :
        keyspaces.stream()
            .sorted(
                Comparator.comparing((KeyspaceLoad load) -> !isRead(load)).thenComparing(bySize))
            .toList()) {
      double addedBytes = load.memoryBytes() * (1 - getVoterShare(load));
      boolean fits =
          usedBytes + addedBytes
              <= CapacityModel.getCacheLimitBytes(
                  (long) addedBytes, load.isCached(), capacity.getMedianMemoryLimitBytes());
      boolean isLargest =
          keyspaces.stream()
              .noneMatch(
                  other -> (isRead(other) || !isRead(load)) && bySize.compare(other, load) > 0);
      KeyspaceLayout layout = computeLayout(load, fits, isLargest);
      if (layout.cacheMode() == CacheMode.ALL_NODES || layout.isDelayed()) {
        usedBytes += addedBytes;
      }
      layouts.put(load.keyspace().id(), layout);
    }
    return layouts;
  }

  /**
   * Returns the layout of one keyspace.
   *
   * @param fits whether a node has the memory to cache it
   * @param isLargest whether no keyspace that is being read is larger, and if it is not being read
   *     itself, none at all
   */
  private KeyspaceLayout computeLayout(KeyspaceLoad load, boolean fits, boolean isLargest) {
    Keyspace.Pin pin = load.keyspace().getPinOrNone();
    CacheMode pinnedMode =
        pin.cacheMode() != null && pin.cacheMode().isDelayed()
            ? CacheMode.ALL_NODES
            : pin.cacheMode();
    boolean isCompact =
        pinnedMode == null
            ? fits && !(isLargest && (isLarge(load) || isOnAllNodes(load)))
            : pinnedMode == CacheMode.ALL_NODES;
    CacheMode cacheMode =
        pinnedMode != null
            ? pinnedMode
            : isCompact && isWorthCaching(load) ? CacheMode.ALL_NODES : CacheMode.HOT_SHARDS;
    KeyspaceLayout layout =
        pin.shardCount() != null
            ? new KeyspaceLayout(pin.shardCount(), 0, cacheMode)
            : isCompact ? chooseCompactCount(load, cacheMode) : chooseSpreadCount(load, cacheMode);
    layout = chooseDelay(load, layout, isCompact);
    int targetCount = load.keyspace().countTargetShards();
    boolean needsReshard =
        layout.shardCount() != targetCount || layout.isDelayed() != load.isDelayed();
    if (load.keyspace().reshard() != null
        || (needsReshard && !capacity.mayStartReshard(load, layout))) {
      layout = new KeyspaceLayout(targetCount, 0, cacheMode, load.isDelayed());
      needsReshard = false;
    }
    // Caches of shards that are about to be replaced would be copied twice.
    boolean awaitsReshard =
        load.keyspace().reshard() != null
            || (needsReshard && layout.reshardDelayNanos() <= SHRINK_BEFORE_CACHING_DELAY_NANOS);
    return cacheMode == CacheMode.ALL_NODES && awaitsReshard && !load.isCached()
        ? new KeyspaceLayout(
            layout.shardCount(),
            layout.reshardDelayNanos(),
            CacheMode.HOT_SHARDS,
            layout.isDelayed())
        : layout;
  }

  /**
   * Returns {@code layout}, delayed if it has caches on too many nodes. Only a reshard changes
   * that.
   */
  private KeyspaceLayout chooseDelay(KeyspaceLoad load, KeyspaceLayout layout, boolean isCompact) {
    CacheMode pinnedMode = load.keyspace().getPinOrNone().cacheMode();
    boolean isDelayed =
        pinnedMode == null
            ? layout.cacheMode() == CacheMode.ALL_NODES
                && nodeCount >= VoterTier.MIN_AUTOMATIC_NODE_COUNT
            : pinnedMode.isDelayed() && (load.isDelayed() || nodeCount > load.voterCount());
    if (isDelayed == load.isDelayed()) {
      return new KeyspaceLayout(
          layout.shardCount(), layout.reshardDelayNanos(), layout.cacheMode(), isDelayed);
    }
    boolean mayRecur = load.isDelayed() && pinnedMode == null && isCompact;
    return new KeyspaceLayout(
        layout.shardCount(),
        mayRecur ? UNDELAY_NANOS : SHRINK_BEFORE_CACHING_DELAY_NANOS,
        layout.cacheMode(),
        isDelayed);
  }

  /** Caches spread the reads, so the count then only spreads the primaries' work. */
  private KeyspaceLayout chooseCompactCount(KeyspaceLoad load, CacheMode cacheMode) {
    boolean withCaches = cacheMode == CacheMode.ALL_NODES;
    int idealCount = computeIdealCount(load, BYTES_PER_COMPACT_SHARD, !withCaches);
    if (idealCount > GROWTH_FACTOR * load.getShardCount()) {
      boolean isBelowMinimum =
          getCompactShardCount(nodeCount) > GROWTH_FACTOR * load.getShardCount();
      return new KeyspaceLayout(
          idealCount, isBelowMinimum ? 0 : COMPACT_GROWTH_DELAY_NANOS, cacheMode);
    }
    return withCaches && !load.isCached() && GROWTH_FACTOR * idealCount <= load.getShardCount()
        ? new KeyspaceLayout(idealCount, SHRINK_BEFORE_CACHING_DELAY_NANOS, cacheMode)
        : shrinkIfOversized(load, idealCount, cacheMode);
  }

  /** A large keyspace takes the final count at once, while it is still cheap to copy. */
  private KeyspaceLayout chooseSpreadCount(KeyspaceLoad load, CacheMode cacheMode) {
    int shardCount = load.getShardCount();
    int spreadCount = getSpreadShardCount(nodeCount);
    int idealCount =
        isLarge(load) ? spreadCount : computeIdealCount(load, BYTES_PER_SPREAD_SHARD, true);
    int setCount = Math.max(1, nodeCount / load.voterCount());
    if (idealCount > GROWTH_FACTOR * shardCount
        || (capacity.areAllNodesAssignable()
            && isUnevenlySpread(shardCount, idealCount, setCount))) {
      return new KeyspaceLayout(
          Math.min(roundUpToSets(idealCount, setCount), spreadCount), 0, cacheMode);
    }
    return shrinkIfOversized(load, idealCount, cacheMode);
  }

  private static KeyspaceLayout shrinkIfOversized(
      KeyspaceLoad load, int idealCount, CacheMode cacheMode) {
    return SHRINK_FACTOR * idealCount <= load.getShardCount()
        ? new KeyspaceLayout(idealCount, SHRINK_DELAY_NANOS, cacheMode)
        : new KeyspaceLayout(load.getShardCount(), 0, cacheMode);
  }

  private int computeIdealCount(KeyspaceLoad load, long bytesPerShard, boolean spreadsReads) {
    double count =
        Math.max(
            Math.max(
                (double) load.byteCount() / bytesPerShard,
                load.writeRate() / WRITTEN_ROWS_PER_SECOND_PER_SHARD),
            spreadsReads ? load.readRate() / READ_KEYS_PER_SECOND_PER_SHARD : 0);
    return Math.clamp(
        (long) count, getCompactShardCount(nodeCount), getSpreadShardCount(nodeCount));
  }

  static boolean isRead(KeyspaceLoad load) {
    return load.readRate() >= MIN_READ_RATE;
  }

  private boolean isLarge(KeyspaceLoad load) {
    return load.memoryBytes()
        > Math.min(LARGE_BYTES, LARGE_MEMORY_FRACTION * capacity.getMedianMemoryLimitBytes());
  }

  private boolean isOnAllNodes(KeyspaceLoad load) {
    return load.getShardCount() >= nodeCount;
  }

  private double getVoterShare(KeyspaceLoad load) {
    return Math.min(1, (double) load.voterCount() / nodeCount);
  }

  /**
   * With r of n nodes as readers, full caching saves a message on (n - r) / n of the reads, and
   * applies every write n - r more times.
   */
  private boolean isWorthCaching(KeyspaceLoad load) {
    return isRead(load)
        && (load.writeRate() <= MAX_UNCONDITIONAL_CACHE_WRITE_RATE
            || load.readRate() * MESSAGE_COST_IN_ROWS >= load.writeRate() * nodeCount);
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
