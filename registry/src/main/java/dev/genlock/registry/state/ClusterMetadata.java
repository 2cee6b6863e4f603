package dev.genlock.registry.state;

import dev.genlock.registry.membership.NodeDirectory;

/**
 * The replicated state that is neither in the image nor in the catalog.
 *
 * @param clusterId the empty string before the first transaction
 * @param fencedEpoch an epoch below which no lease lasts
 * @param lastShardId the highest id of a removed shard, or 0
 */
public record ClusterMetadata(
    String clusterId,
    int replicationFactor,
    long fencedEpoch,
    int lastShardId,
    Timelines timelines,
    NodeDirectory nodeDirectory) {
  public static final ClusterMetadata EMPTY =
      new ClusterMetadata("", 0, 0, 0, Timelines.EMPTY, NodeDirectory.EMPTY);
}
