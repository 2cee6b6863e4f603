package dev.genlock.registry.placement;

import dev.genlock.core.image.Cell;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The measured sizes and rates of the shards, and the memory use of the nodes. */
final class ClusterLoad {
  /**
   * One shard, over the last sampling interval.
   *
   * @param memoryBytes {@code byteCount} and the overhead of the tables
   * @param readRate keys per second, summed over the readers
   * @param writeRate source rows per second
   */
  record Shard(long memoryBytes, long byteCount, double readRate, double writeRate) {
    static final Shard UNMEASURED = new Shard(0, 0, 0, 0);

    Shard mergeReplica(Shard other) {
      return new Shard(
          Math.max(memoryBytes, other.memoryBytes),
          Math.max(byteCount, other.byteCount),
          readRate + other.readRate,
          Math.max(writeRate, other.writeRate));
    }
  }

  private record Sample(
      long takenNanos,
      long epoch,
      Map<Integer, NodeStatus.Shard> counters,
      Map<Integer, Shard> replicas,
      List<NodeStatus.RouteUse> routes) {}

  private final Map<String, Sample> samples = new TreeMap<>();
  private final ToLongFunction<String> getMemoryUsedBytes;
  private @Nullable Map<Integer, Shard> shards;
  private Map<String, Long> reservedBytes = Map.of();

  ClusterLoad(ToLongFunction<String> getMemoryUsedBytes) {
    this.getMemoryUsedBytes = getMemoryUsedBytes;
  }

  long getMemoryUsedBytes(String nodeId) {
    return getMemoryUsedBytes.applyAsLong(nodeId);
  }

  /** Returns the memory that a node uses, and that running backfills and loads will add. */
  long getMemoryCommittedBytes(String nodeId) {
    return getMemoryUsedBytes(nodeId) + reservedBytes.getOrDefault(nodeId, 0L);
  }

  /**
   * Returns the memory that the nodes report, divided by their replicas' {@link Shard#memoryBytes},
   * which allow for the worst case. It is at most 1, and 1 before the first report.
   */
  double computeMeasuredMemoryRatio() {
    long usedBytes = samples.keySet().stream().mapToLong(getMemoryUsedBytes).sum();
    long estimatedBytes =
        samples.values().stream()
            .flatMap(sample -> sample.replicas.values().stream())
            .mapToLong(Shard::memoryBytes)
            .sum();
    return usedBytes > 0 && usedBytes < estimatedBytes ? (double) usedBytes / estimatedBytes : 1;
  }

  void setReservedBytes(Map<String, Long> bytesByNode) {
    reservedBytes = bytesByNode;
  }

  /** Derives rates from the difference to the node's previous status. */
  void recordStatus(String nodeId, NodeStatus status, long nowNanos) {
    Sample previous = samples.get(nodeId);
    Sample sample =
        new Sample(nowNanos, status.epoch(), new HashMap<>(), new HashMap<>(), status.routes());
    for (NodeStatus.Shard counters : status.shards()) {
      NodeStatus.Shard before = previous == null ? null : previous.counters.get(counters.shardId());
      double readRate = 0;
      double writeRate = 0;
      if (previous != null && before != null && nowNanos > previous.takenNanos) {
        double seconds = (nowNanos - previous.takenNanos) / 1e9;
        readRate = Math.max(0, counters.readKeyCount() - before.readKeyCount()) / seconds;
        // A joiner also counts the rows of the log that it replays.
        if (before.leading()) {
          writeRate = Math.max(0, counters.writtenRowCount() - before.writtenRowCount()) / seconds;
        }
      }
      sample.counters.put(counters.shardId(), counters);
      sample.replicas.put(
          counters.shardId(),
          new Shard(
              CapacityModel.getTableBytes(counters.rowCount(), (double) counters.byteCount()),
              counters.byteCount(),
              readRate,
              writeRate));
    }
    samples.put(nodeId, sample);
    shards = null;
  }

  /** Forgets the samples of every node that {@code isLive} rejects. */
  void retainNodes(Predicate<String> isLive) {
    if (samples.keySet().removeIf(isLive.negate())) {
      shards = null;
    }
  }

  /**
   * Returns whether the node's current process has reported that its delayed replica is complete,
   * or else what the roster says. A listed replica stays listed while it adds a source.
   */
  boolean isServingDelayed(NodeInfo node, Roster roster) {
    NodeStatus.Shard counters = findCounters(node, roster);
    boolean isListed = roster.hasDelayedReader(node.id());
    return counters == null
        ? isListed
        : counters.servingDelayed() && (isListed || !counters.lacksSources());
  }

  /** Returns whether the node has reported that its delayed replica refuses reads. */
  boolean isLagging(NodeInfo node, Roster roster) {
    NodeStatus.Shard counters = findCounters(node, roster);
    return counters != null && counters.lagging();
  }

  private NodeStatus.@Nullable Shard findCounters(NodeInfo node, Roster roster) {
    Sample sample = samples.get(node.id());
    return sample == null || sample.epoch < node.incarnation()
        ? null
        : sample.counters.get(roster.shardId());
  }

  /** Returns whether each member of {@code cell} that clients read holds its target sources. */
  boolean holdsTarget(Cell cell, List<Roster> delayedRosters) {
    for (String nodeId : cell.nodeIds()) {
      Sample sample = samples.get(nodeId);
      for (Roster roster : delayedRosters) {
        NodeStatus.Shard counters =
            sample == null || sample.epoch < cell.epoch()
                ? null
                : sample.counters.get(roster.shardId());
        if (roster.hasDelayedReader(nodeId) && (counters == null || counters.lacksSources())) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the vectors of about the last minute, by deployment. */
  Map<String, Long> sumVectorCounts() {
    Map<String, Long> counts = new HashMap<>();
    for (Sample sample : samples.values()) {
      for (NodeStatus.RouteUse use : sample.routes) {
        if (use.reads() != null) {
          counts.merge(use.deployment(), use.reads().vectorCount(), Long::sum);
        }
      }
    }
    return counts;
  }

  Shard getShard(int shardId) {
    if (shards == null) {
      Map<Integer, Shard> merged = new HashMap<>();
      for (Sample sample : samples.values()) {
        sample.replicas.forEach((id, replica) -> merged.merge(id, replica, Shard::mergeReplica));
      }
      shards = merged;
    }
    return shards.getOrDefault(shardId, Shard.UNMEASURED);
  }
}
