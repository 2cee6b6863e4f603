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
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Starts the reshards that {@link ShardCountPolicy} proposes, and leads one at a time through its
 * phases.
 */
final class ReshardPlanner {
  private static final long REPORT_LIFETIME_NANOS = 1_000_000_000L;
  private static final long SEAL_TIMEOUT_NANOS = 2_000_000_000L;

  private record Report(long phaseEpoch, long receivedNanos) {}

  /**
   * Since when a keyspace's shard count has been far from the ideal, and how long that may last.
   */
  private record Mismatch(long delayNanos, long sinceNanos) {}

  private final Map<Integer, Report> reports = new HashMap<>();
  private final Map<Integer, Mismatch> mismatches = new HashMap<>();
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

  /**
   * Returns the start of a reshard, if none is running and one is needed and fits in memory.
   *
   * @param qualifiedKeyspaceIds the keyspaces that qualify for caches on all nodes
   */
  @Nullable ReshardStep planStart(
      ClusterImage image, ClusterLoad load, Set<Integer> qualifiedKeyspaceIds, long nowNanos) {
    if (image.keyspaces().values().stream().anyMatch(keyspace -> keyspace.reshard() != null)) {
      return null;
    }
    reports.clear();
    firstSeenNanosByPhaseEpoch.clear();
    List<NodeInfo> nodes = listAssignableNodes(image);
    ReshardStep start = null;
    for (Keyspace keyspace : image.keyspaces().values()) {
      KeyspaceLoad measured = KeyspaceLoad.measure(image, load, keyspace);
      boolean withCaches = measured.isCached() || qualifiedKeyspaceIds.contains(keyspace.id());
      ShardCountPolicy.Proposal proposal =
          ShardCountPolicy.proposeCount(image, measured, withCaches);
      if (proposal == null || isSuspended(image, keyspace)) {
        mismatches.remove(keyspace.id());
        continue;
      }
      Mismatch mismatch =
          mismatches.merge(
              keyspace.id(),
              new Mismatch(proposal.delayNanos(), nowNanos),
              (earlier, current) -> earlier.delayNanos == current.delayNanos ? earlier : current);
      if (start == null
          && nowNanos - mismatch.sinceNanos >= mismatch.delayNanos
          && hasRoom(nodes, load, measured, proposal.shardCount())) {
        start =
            new ReshardStep.Start(
                keyspace.id(), keyspace.shardIds().getFirst(), proposal.shardCount());
      }
    }
    return start;
  }

  /** Returns whether a keyspace that is about to be cached on all nodes first gets fewer shards. */
  static boolean shrinksBeforeCaching(ClusterImage image, ClusterLoad load, KeyspaceLoad measured) {
    ShardCountPolicy.Proposal proposal = ShardCountPolicy.proposeCount(image, measured, true);
    return proposal != null
        && !isSuspended(image, measured.keyspace())
        && proposal.shardCount() < measured.getShardCount()
        && hasRoom(listAssignableNodes(image), load, measured, proposal.shardCount());
  }

  /**
   * Without more memory, a new attempt would fail as the last did, or undo an operator's choice.
   */
  private static boolean isSuspended(ClusterImage image, Keyspace keyspace) {
    Reshard.Cancellation cancellation = keyspace.cancelledReshard();
    return cancellation != null
        && CapacityModel.sumMemoryLimits(image.nodes().values()) <= cancellation.memoryLimitBytes();
  }

  /** Returns the memory that each node needs for the rows that a reshard has yet to copy. */
  static Map<String, Long> computeReservedBytes(ClusterImage image, ClusterLoad load) {
    Map<String, Long> bytesByNode = new TreeMap<>();
    for (Keyspace keyspace : image.keyspaces().values()) {
      Reshard reshard = keyspace.reshard();
      if (reshard == null || reshard.phase() == Reshard.Phase.SWITCHED) {
        continue;
      }
      long shardBytes =
          KeyspaceLoad.measure(image, load, keyspace).memoryBytes() / reshard.idleShardIds().size();
      for (int shardId : reshard.idleShardIds()) {
        long missingBytes = Math.max(0, shardBytes - load.getShard(shardId).memoryBytes());
        for (String nodeId :
            Objects.requireNonNull(image.rosters().get(shardId)).target().voters()) {
          bytesByNode.merge(nodeId, missingBytes, Long::sum);
        }
      }
    }
    return bytesByNode;
  }

  private static List<NodeInfo> listAssignableNodes(ClusterImage image) {
    return image.nodes().values().stream().filter(VoterLayout::isAssignable).toList();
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
    List<NodeInfo> nodes = listAssignableNodes(image);
    KeyspaceLoad measured = KeyspaceLoad.measure(image, load, keyspace);
    if (!hasRoom(nodes, load, measured, shardCount)) {
      throw GenlockException.limitExceeded(
          "the %d available store nodes have no room for %d more replicas of keyspace %d (%d bytes) in %d shards; add nodes"
              .formatted(
                  nodes.size(),
                  measured.voterCount(),
                  keyspaceId,
                  measured.memoryBytes(),
                  shardCount));
    }
    return new ReshardStep.Start(keyspaceId, keyspace.shardIds().getFirst(), shardCount);
  }

  /** The new replicas are spread evenly, so any node may receive the larger share. */
  private static boolean hasRoom(
      List<NodeInfo> nodes, ClusterLoad load, KeyspaceLoad measured, int shardCount) {
    int voterCount = measured.voterCount();
    if (nodes.size() < voterCount) {
      return false;
    }
    long bytesPerNode =
        measured.memoryBytes() / shardCount * Math.ceilDiv(shardCount * voterCount, nodes.size());
    return nodes.stream()
        .allMatch(
            node ->
                load.getMemoryCommittedBytes(node.id()) + bytesPerNode
                    <= CapacityModel.Limit.REDISTRIBUTION.getBytes(node.memoryLimitBytes()));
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
