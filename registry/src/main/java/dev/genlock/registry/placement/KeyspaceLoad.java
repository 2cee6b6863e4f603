package dev.genlock.registry.placement;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import java.util.List;
import java.util.Objects;

/**
 * The measured size and rates of a keyspace's serving shards.
 *
 * @param isCached whether every serving shard has a cache
 */
record KeyspaceLoad(
    Keyspace keyspace,
    int voterCount,
    boolean isCached,
    boolean isDelayed,
    long memoryBytes,
    long byteCount,
    double readRate,
    double writeRate) {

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
        isDelayed(image, keyspace.shardIds()),
        shards.stream().mapToLong(ClusterLoad.Shard::memoryBytes).sum(),
        shards.stream().mapToLong(ClusterLoad.Shard::byteCount).sum(),
        shards.stream().mapToDouble(ClusterLoad.Shard::readRate).sum(),
        shards.stream().mapToDouble(ClusterLoad.Shard::writeRate).sum());
  }

  static boolean isDelayed(ClusterImage image, List<Integer> shardIds) {
    return Objects.requireNonNull(image.rosters().get(shardIds.getFirst())).isDelayed();
  }

  int getShardCount() {
    return keyspace.shardIds().size();
  }
}
