package dev.genlock.launcher.cluster;

import dev.genlock.protocol.admin.NodesReply;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Asks a local cluster about its leader and its recovery from a fault. */
public final class ClusterHealth implements AutoCloseable {
  private final LocalCluster cluster;
  private final HealthProbe probe;

  public ClusterHealth(LocalCluster cluster) {
    this.cluster = cluster;
    probe = new HealthProbe(cluster.getCredentials());
  }

  /** Returns the id of the registry leader, if the gateway can tell. */
  public Optional<String> findRegistryLeader() {
    return probe.fetchNodes(cluster.getUrl()).stream()
        .flatMap(reply -> reply.registryNodes().stream())
        .filter(NodesReply.RegistryNode::leader)
        .flatMap(
            leader ->
                cluster.getNodes(NodeRole.REGISTRY).stream()
                    .filter(node -> node.getAddress().toString().equals(leader.address())))
        .map(LocalNode::getId)
        .findFirst();
  }

  /**
   * Returns what is wrong, unless every shard has all its replicas on nodes other than {@code
   * lostNodeId}.
   */
  public Optional<String> findProblem(@Nullable String lostNodeId) {
    return findProblem(cluster.getNodes(), lostNodeId);
  }

  /** As {@link #findProblem(String)}, in a cluster of which only {@code members} should run. */
  public Optional<String> findProblem(List<LocalNode> members, @Nullable String lostNodeId) {
    for (LocalNode node : members) {
      if (!node.getId().equals(lostNodeId) && !probe.isReady(node)) {
        return Optional.of(node.getId() + " is not ready");
      }
    }
    Optional<NodesReply> reply = probe.fetchNodes(cluster.getUrl());
    if (reply.isEmpty()) {
      return Optional.of("the registry does not answer");
    }
    for (NodesReply.StoreNode node : reply.get().storeNodes()) {
      if (node.id().equals(lostNodeId) ? node.voterCount() > 0 : !node.live()) {
        return Optional.of("the registry reports " + node);
      }
    }
    return Optional.of(reply.get().shards())
        .filter(shards -> shards.underReplicatedCount() + shards.unavailableCount() > 0)
        .map(shards -> "the registry reports " + shards);
  }

  @Override
  public void close() {
    probe.close();
  }
}
