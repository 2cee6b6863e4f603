package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.control.ReplicaReport;
import dev.genlock.registry.catalog.generation.ShardRecoveryManager.RecoveryReplica;
import dev.genlock.registry.roster.MemberHealth;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the replica from which a forced recovery loses the least. */
final class RecoveryReplicaQuery {
  private static final Comparator<RecoveryReplica> LOG_ORDER =
      Comparator.<RecoveryReplica>comparingLong(
              recoveryReplica -> recoveryReplica.report().lastTerm())
          .thenComparingLong(recoveryReplica -> recoveryReplica.report().lastIndex())
          .thenComparing(recoveryReplica -> recoveryReplica.report().hasDisk());

  private RecoveryReplicaQuery() {}

  /**
   * Yields null if no live member has a replica. It fails with UNAVAILABLE if one does not answer.
   */
  static CompletableFuture<@Nullable RecoveryReplica> run(LeaderContext leader, int shardId) {
    ClusterImage image = leader.host.getImage();
    Roster roster = image.rosters().get(shardId);
    if (roster == null) {
      return CompletableFuture.completedFuture(null);
    }
    List<RecoveryReplica> recoveryReplicas = new ArrayList<>();
    return CompletableFuture.allOf(
            image.nodes().values().stream()
                .filter(node -> node.live() && isMember(roster, node))
                .map(
                    node ->
                        requestStatus(leader, node, shardId)
                            .thenAccept(status -> addCandidate(node, status, recoveryReplicas)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> chooseReplica(image, roster, recoveryReplicas));
  }

  private static boolean isMember(Roster roster, NodeInfo node) {
    return roster.findVoter(node.id()) != null
        || roster.target().contains(node.id())
        || roster.findReader(node.id()) != null;
  }

  private static CompletableFuture<NodeStatus> requestStatus(
      LeaderContext leader, NodeInfo node, int shardId) {
    CompletableFuture<NodeStatus> reply = new CompletableFuture<>();
    leader.host.requestStatus(
        node.id(),
        RegistryMessage.StatusRequest.forRecovery(shardId),
        status -> {
          // A process without an image cannot tell which data versions it lacks.
          if (status == null || status.epoch() < node.incarnation()) {
            reply.completeExceptionally(
                new GenlockException(
                    ErrorCode.UNAVAILABLE,
                    "store node %s has not reported its replica of shard %d; retry"
                        .formatted(node.id(), shardId)));
          } else {
            leader.resume(reply, status);
          }
        });
    return reply;
  }

  private static void addCandidate(
      NodeInfo node, NodeStatus status, List<RecoveryReplica> recoveryReplicas) {
    for (NodeStatus.Shard shard : status.shards()) {
      ReplicaReport report = shard.report();
      if (report != null && report.lastIndex() > 0) {
        recoveryReplicas.add(
            new RecoveryReplica(new Roster.Reader(node.id(), node.incarnation()), report));
      }
    }
  }

  /** A cache can be ahead of an intact durable replica only by entries that never committed. */
  private static @Nullable RecoveryReplica chooseReplica(
      ClusterImage image, Roster roster, List<RecoveryReplica> recoveryReplicas) {
    RecoveryReplica newest = recoveryReplicas.stream().max(LOG_ORDER).orElse(null);
    if (newest == null || newest.report().hasDisk()) {
      return newest;
    }
    List<String> intactIds = new MemberHealth(image.nodes()).findIntactDurable(roster);
    return recoveryReplicas.stream()
        .filter(recoveryReplica -> intactIds.contains(recoveryReplica.process().nodeId()))
        .filter(
            recoveryReplica ->
                recoveryReplica.report().lastIndex() >= newest.report().commitIndex())
        .max(LOG_ORDER)
        .orElse(newest);
  }
}
