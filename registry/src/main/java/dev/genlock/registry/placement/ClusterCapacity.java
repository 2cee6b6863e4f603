package dev.genlock.registry.placement;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Reshard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the nodes that may receive replicas can hold, in one planning pass. */
final class ClusterCapacity {
  private final ClusterImage image;
  private final ClusterLoad load;
  private final List<NodeInfo> nodes;
  private final long medianMemoryLimitBytes;
  private final long minHeapBytes;

  ClusterCapacity(ClusterImage image, ClusterLoad load, long minHeapBytes) {
    this.image = image;
    this.load = load;
    this.minHeapBytes = minHeapBytes;
    nodes = image.nodes().values().stream().filter(VoterLayout::isAssignable).toList();
    long[] limits = nodes.stream().mapToLong(NodeInfo::memoryLimitBytes).sorted().toArray();
    medianMemoryLimitBytes = limits.length == 0 ? 0 : limits[limits.length / 2];
  }

  int getNodeCount() {
    return nodes.size();
  }

  boolean areAllNodesAssignable() {
    return nodes.size() == image.nodes().size();
  }

  long getMedianMemoryLimitBytes() {
    return medianMemoryLimitBytes;
  }

  /** See {@link ClusterLoad#computeMeasuredMemoryRatio}. */
  double computeMeasuredMemoryRatio() {
    return load.computeMeasuredMemoryRatio();
  }

  /**
   * Returns whether the registry may start a reshard by itself. After a cancellation, a new attempt
   * without more memory would fail as the last did, or undo an operator's choice.
   */
  boolean mayStartReshard(KeyspaceLoad measured, KeyspaceLayout layout) {
    Reshard.Cancellation cancellation = measured.keyspace().cancelledReshard();
    return (cancellation == null
            || CapacityModel.sumMemoryLimits(image.nodes().values())
                > cancellation.memoryLimitBytes())
        && findShortage(
                measured,
                layout.shardCount(),
                layout.isDelayed(),
                CapacityModel.Limit.REDISTRIBUTION)
            == null;
  }

  /** Explains why a second copy of the keyspace in {@code shardCount} shards does not fit. */
  @Nullable String findShortage(
      KeyspaceLoad measured, int shardCount, boolean isDelayed, CapacityModel.Limit limit) {
    int voterCount = measured.voterCount();
    if (nodes.size() < voterCount || !hasFreeMemory(measured, shardCount, isDelayed, limit)) {
      return "the %d available store nodes have no room for %d more replicas of keyspace %d (%d bytes) in %d shards; add nodes"
          .formatted(
              nodes.size(),
              voterCount,
              measured.keyspace().id(),
              measured.memoryBytes(),
              shardCount);
    }
    // Fewer shards are the remedy for full heaps.
    return shardCount < measured.getShardCount()
        ? null
        : CapacityModel.findHeapShortage(
            image.rosters().size() + shardCount, voterCount, nodes.size(), minHeapBytes);
  }

  /** The new replicas are spread evenly, so any node may receive the larger share. */
  private boolean hasFreeMemory(
      KeyspaceLoad measured, int shardCount, boolean isDelayed, CapacityModel.Limit limit) {
    long bytesPerNode =
        isDelayed
            ? measured.memoryBytes()
            : measured.memoryBytes()
                / shardCount
                * Math.ceilDiv(shardCount * measured.voterCount(), nodes.size());
    return nodes.stream()
        .allMatch(
            node ->
                load.getMemoryCommittedBytes(node.id()) + bytesPerNode
                    <= limit.getBytes(node.memoryLimitBytes()));
  }
}
