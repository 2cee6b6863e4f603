package dev.genlock.registry.placement;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import java.util.List;
import java.util.Objects;

/**
 * The measured size and rates of a keyspace's serving shards, and the shard count that suits them.
 *
 * @param isCached whether every serving shard has a cache
 */
record KeyspaceLoad(
    Keyspace keyspace,
    int voterCount,
    boolean isCached,
    long byteCount,
    long viewByteCount,
    double readRate,
    double writeRate) {
  private static final long BYTES_PER_SHARD = 32 << 20;
  private static final long VIEW_BYTES_PER_CACHED_SHARD = 128 << 20;
  private static final double WRITTEN_ROWS_PER_SECOND_PER_SHARD = 2_000;
  private static final double READ_KEYS_PER_SECOND_PER_SHARD = 3_000;

  static KeyspaceLoad measure(ClusterImage image, ClusterLoad load, Keyspace keyspace) {
    List<ClusterLoad.Shard> shards = keyspace.shardIds().stream().map(load::getShard).toList();
    List<Roster.Target> targets =
        keyspace.shardIds().stream()
            .map(id -> Objects.requireNonNull(image.rosters().get(id)).target())
            .toList();
    return new KeyspaceLoad(
        keyspace,
        targets.getFirst().voters().size(),
        targets.stream().noneMatch(target -> target.caches().isEmpty()),
        shards.stream().mapToLong(ClusterLoad.Shard::byteCount).sum(),
        shards.stream().mapToLong(ClusterLoad.Shard::viewByteCount).sum(),
        shards.stream().mapToDouble(ClusterLoad.Shard::readRate).sum(),
        shards.stream().mapToDouble(ClusterLoad.Shard::writeRate).sum());
  }

  /**
   * Returns at most the count that a new keyspace would get. Caches spread the reads whatever the
   * count, and each of them multiplies a shard's messages and roster changes. {@code withCaches},
   * the count therefore only spreads the primaries' work of sending rows and copies.
   */
  int getIdealShardCount(long nodeCount, boolean withCaches) {
    double countForReads =
        withCaches
            ? (double) viewByteCount / VIEW_BYTES_PER_CACHED_SHARD
            : Math.max(
                (double) byteCount / BYTES_PER_SHARD, readRate / READ_KEYS_PER_SECOND_PER_SHARD);
    return Math.clamp(
        (long) Math.max(countForReads, writeRate / WRITTEN_ROWS_PER_SECOND_PER_SHARD),
        ShardAllocator.MIN_SHARD_COUNT,
        ShardAllocator.getInitialShardCount(nodeCount));
  }

  int getShardCount() {
    return keyspace.shardIds().size();
  }
}
