package dev.genlock.registry.placement;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Reshard;
import dev.genlock.protocol.control.NodeMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a keyspace needs another number of shards, and leads one reshard at a time through
 * its phases.
 *
 * <p>The ideal count follows the measured size and rates, up to the count that a new keyspace would
 * get. A reshard stalls the keyspace's writes for about one fence time, so it starts only when the
 * count is far from the ideal, and a shrink only when that has held for a day.
 */
final class ReshardPlanner {
  private static final long BYTES_PER_SHARD = 32 << 20;
  private static final double WRITTEN_ROWS_PER_SECOND_PER_SHARD = 2_000;
  private static final int GROWTH_FACTOR = 2;
  private static final int SHRINK_FACTOR = 4;
  private static final double READ_KEYS_PER_SECOND_PER_SHARD = 3_000;
  private static final long SHRINK_DELAY_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final long REPORT_LIFETIME_NANOS = 1_000_000_000L;
  private static final long SEAL_TIMEOUT_NANOS = 2_000_000_000L;
  private static final double MAX_MEMORY_FRACTION = 0.8;

  private record Report(long phaseEpoch, long receivedNanos) {}

  private final Map<Integer, Report> reports = new HashMap<>();
  private final Map<Integer, Long> oversizedSinceNanos = new HashMap<>();
  private final Map<Long, Long> firstSeenNanosByPhaseEpoch = new HashMap<>();

  void recordReady(NodeMessage.ReshardReady message, long nowNanos) {
    reports.put(message.shardId(), new Report(message.phaseEpoch(), nowNanos));
  }

  /** Returns the next phase change of a running reshard, if one is due. */
  @Nullable ReshardStep planAdvance(ClusterImage image, long nowNanos) {
    for (Keyspace keyspace : image.keyspaces().values()) {
      Reshard reshard = keyspace.reshard();
      if (reshard == null) {
        continue;
      }
      // This leader saw the phase only after it committed, so the wait is never too short.
      long elapsedNanos =
          nowNanos
              - firstSeenNanosByPhaseEpoch.computeIfAbsent(reshard.phaseEpoch(), _ -> nowNanos);
      boolean ready =
          areReady(keyspace.shardIds(), reshard, nowNanos)
              && areReady(reshard.idleShardIds(), reshard, nowNanos);
      Reshard.Phase next =
          switch (reshard.phase()) {
            case COPYING -> ready ? Reshard.Phase.SEALED : Reshard.Phase.COPYING;
            case SEALED ->
                ready
                    ? Reshard.Phase.SWITCHED
                    : elapsedNanos > SEAL_TIMEOUT_NANOS
                        ? Reshard.Phase.COPYING
                        : Reshard.Phase.SEALED;
            case SWITCHED -> elapsedNanos >= LeaseTimes.FENCE_NANOS ? null : Reshard.Phase.SWITCHED;
          };
      if (next != reshard.phase()) {
        return new ReshardStep.Advance(keyspace.id(), reshard.phaseEpoch(), next);
      }
    }
    return null;
  }

  /** Returns the start of a reshard, if none is running and one is needed and fits in memory. */
  @Nullable ReshardStep planStart(ClusterImage image, ClusterLoad load, long nowNanos) {
    if (image.keyspaces().values().stream().anyMatch(keyspace -> keyspace.reshard() != null)) {
      return null;
    }
    reports.clear();
    firstSeenNanosByPhaseEpoch.clear();
    List<NodeInfo> nodes =
        image.nodes().values().stream().filter(VoterLayout::isAssignable).toList();
    for (Keyspace keyspace : image.keyspaces().values()) {
      List<ClusterLoad.Shard> shards = keyspace.shardIds().stream().map(load::getShard).toList();
      long byteCount = shards.stream().mapToLong(ClusterLoad.Shard::byteCount).sum();
      double writeRate = shards.stream().mapToDouble(ClusterLoad.Shard::writeRate).sum();
      double readRate = shards.stream().mapToDouble(ClusterLoad.Shard::readRate).sum();
      double countForRates =
          Math.max(
              writeRate / WRITTEN_ROWS_PER_SECOND_PER_SHARD,
              readRate / READ_KEYS_PER_SECOND_PER_SHARD);
      int idealCount =
          Math.clamp(
              Math.max(byteCount / BYTES_PER_SHARD, (long) countForRates),
              ShardAllocator.MIN_SHARD_COUNT,
              ShardAllocator.getInitialShardCount(nodes.size()));
      if (idealCount * SHRINK_FACTOR > shards.size()) {
        oversizedSinceNanos.remove(keyspace.id());
      } else {
        oversizedSinceNanos.putIfAbsent(keyspace.id(), nowNanos);
      }
      boolean needed =
          idealCount > GROWTH_FACTOR * shards.size()
              || nowNanos - oversizedSinceNanos.getOrDefault(keyspace.id(), nowNanos)
                  >= SHRINK_DELAY_NANOS;
      int firstShardId = keyspace.shardIds().getFirst();
      int voterCount =
          Objects.requireNonNull(image.rosters().get(firstShardId)).target().voters().size();
      if (needed && hasRoom(nodes, load, byteCount, idealCount, voterCount)) {
        return new ReshardStep.Start(keyspace.id(), firstShardId, idealCount);
      }
    }
    return null;
  }

  /** See {@link PlacementPlanner#planRequestedReshard}. */
  static @Nullable ReshardStep planRequestedStart(
      ClusterImage image, ClusterLoad load, int keyspaceId, int shardCount) {
    if (shardCount < 1 || shardCount > ShardAllocator.MAX_SHARD_COUNT) {
      throw GenlockException.invalidArgument(
          "shard_count must be between 1 and %d, but is %d"
              .formatted(ShardAllocator.MAX_SHARD_COUNT, shardCount));
    }
    Keyspace keyspace = image.keyspaces().get(keyspaceId);
    if (keyspace == null) {
      throw new GenlockException(ErrorCode.NOT_FOUND, "keyspace " + keyspaceId + " does not exist");
    }
    if (keyspace.countTargetShards() == shardCount) {
      return null;
    }
    for (Keyspace other : image.keyspaces().values()) {
      if (other.reshard() != null) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            "keyspace %d is changing to %d shards, and only one reshard runs at a time"
                .formatted(other.id(), other.countTargetShards()));
      }
    }
    List<NodeInfo> nodes =
        image.nodes().values().stream().filter(VoterLayout::isAssignable).toList();
    long byteCount =
        keyspace.shardIds().stream().mapToLong(id -> load.getShard(id).byteCount()).sum();
    int firstShardId = keyspace.shardIds().getFirst();
    int voterCount =
        Objects.requireNonNull(image.rosters().get(firstShardId)).target().voters().size();
    if (!hasRoom(nodes, load, byteCount, shardCount, voterCount)) {
      throw GenlockException.limitExceeded(
          "the %d available store nodes have no room for %d more replicas of keyspace %d (%d bytes) in %d shards; add nodes"
              .formatted(nodes.size(), voterCount, keyspaceId, byteCount, shardCount));
    }
    return new ReshardStep.Start(keyspaceId, firstShardId, shardCount);
  }

  /** The new replicas are spread evenly, so any node may receive the larger share. */
  private static boolean hasRoom(
      List<NodeInfo> nodes, ClusterLoad load, long byteCount, int shardCount, int voterCount) {
    if (nodes.size() < voterCount) {
      return false;
    }
    long bytesPerNode =
        byteCount / shardCount * Math.ceilDiv(shardCount * voterCount, nodes.size());
    return nodes.stream()
        .allMatch(
            node ->
                load.getMemoryUsedBytes(node.id()) + bytesPerNode
                    <= MAX_MEMORY_FRACTION * node.memoryLimitBytes());
  }

  private boolean areReady(List<Integer> shardIds, Reshard reshard, long nowNanos) {
    return shardIds.stream()
        .map(reports::get)
        .allMatch(
            report ->
                report != null
                    && report.phaseEpoch == reshard.phaseEpoch()
                    && nowNanos - report.receivedNanos <= REPORT_LIFETIME_NANOS);
  }
}
