package dev.genlock.registry.state;

import dev.genlock.registry.membership.NodeDirectory;
import java.util.List;

/**
 * The replicated state that is neither in the image nor in the catalog.
 *
 * @param clusterId the empty string before the first transaction
 * @param fencedEpoch an epoch below which no lease lasts
 * @param lastShardId the highest id of a removed shard, or 0
 * @param localHosts the hosts of nodes that last shared the leader's machine; absent in 0.4.0
 */
public record ClusterMetadata(
    String clusterId,
    int replicationFactor,
    long fencedEpoch,
    int lastShardId,
    Timelines timelines,
    NodeDirectory nodeDirectory,
    List<String> localHosts) {
  public static final ClusterMetadata EMPTY =
      new ClusterMetadata("", 0, 0, 0, Timelines.EMPTY, NodeDirectory.EMPTY, List.of());

  public ClusterMetadata {
    localHosts = localHosts == null ? List.of() : localHosts;
  }
}
