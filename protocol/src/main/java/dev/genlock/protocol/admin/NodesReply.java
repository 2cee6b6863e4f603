package dev.genlock.protocol.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nodes of the cluster and the health of its shards. */
public record NodesReply(
    String clusterId,
    long epoch,
    int clusterVersion,
    List<RegistryNode> registryNodes,
    List<StoreNode> storeNodes,
    ShardHealth shards) {

  /**
   * A registry voter.
   *
   * @param reachable whether it answers the leader; null if the leader was started without its
   *     address
   */
  public record RegistryNode(
      String id, String address, boolean leader, @Nullable Boolean reachable) {}

  /**
   * A store node. The counts are of the shards in which it has each role.
   *
   * @param problem what makes it slow or stalls commits. If it is not live, that has excluded it.
   */
  public record StoreNode(
      String id,
      String zone,
      String address,
      boolean live,
      boolean draining,
      long memoryUsedBytes,
      long memoryLimitBytes,
      int primaryCount,
      int voterCount,
      int cacheCount,
      @Nullable String problem) {}

  /**
   * Counts of shards.
   *
   * @param underReplicatedCount with a voter that is not both durable and a reader
   * @param unavailableCount that cannot be written: without a live primary, or without a majority
   *     of live voters
   * @param movingCount whose members differ from the placement's target, or whose keyspace is being
   *     resharded
   */
  public record ShardHealth(
      int shardCount, int underReplicatedCount, int unavailableCount, int movingCount) {}
}
