package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.registry.catalog.rollout.RolloutManager;
import dev.genlock.registry.catalog.state.Evidence;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Gathers the last reads of a deployment, each of which only the node that served it knows. */
final class RecentReads {
  private RecentReads() {}

  /** Unless the deletion is forced, it fails if the reads of any store node are unknown. */
  static CompletableFuture<Evidence> queryDeployment(
      LeaderContext leader, AdminRequest.DeleteDeployment request) {
    String name = request.deployment();
    Evidence evidence = leader.createEmptyEvidence();
    if (request.force() || !leader.host.getImage().deployments().containsKey(name)) {
      return CompletableFuture.completedFuture(evidence);
    }
    RegistryMessage.StatusRequest statusRequest =
        new RegistryMessage.StatusRequest(
            0,
            List.of(),
            List.of(),
            false,
            true,
            List.of(name),
            List.of(),
            List.of(),
            0,
            null,
            null,
            false,
            false,
            0,
            false);
    StatusTotals totals = new StatusTotals(Map.of());
    Map<String, NodeInfo> answeredNodes = new HashMap<>();
    List<CompletableFuture<Boolean>> replies = new ArrayList<>();
    for (NodeInfo node : leader.host.getImage().nodes().values()) {
      if (node.live()) {
        CompletableFuture<Boolean> reply = new CompletableFuture<>();
        replies.add(reply);
        leader.host.requestStatus(
            node.id(),
            statusRequest,
            status -> {
              if (status != null) {
                totals.addStatus(status);
                answeredNodes.put(node.id(), node);
              }
              leader.resume(reply, true);
            });
      }
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              checkNodes(leader, name, answeredNodes);
              return evidence.withRoutes(
                  totals.listRoutes().stream()
                      .filter(use -> use.deployment().equals(name))
                      .toList());
            });
  }

  private static void checkNodes(
      LeaderContext leader, String deployment, Map<String, NodeInfo> answeredNodes) {
    // A failed process can serve until its failure is fenced, which the delegates may delay.
    long windowNanos = TimeUnit.MICROSECONDS.toNanos(RolloutManager.RECENT_READ_MICROS);
    Instant start =
        Timestamps.toInstant(leader.host.getClusterTimeMicros())
            .minusNanos(windowNanos + LeaseTimes.FENCE_NANOS);
    // An earlier leader may have fenced any failure, or seen any restart, within the window.
    boolean knowsFenceTimes = leader.getTermDurationNanos() >= windowNanos;
    for (HistoryReply.Entry change :
        leader.stateMachine.listLivenessChanges(
            start, leader.host.getEarlierFencedEpoch(windowNanos))) {
      for (String nodeId : change.subjects()) {
        NodeInfo node = answeredNodes.get(nodeId);
        if (change.action().equals(HistoryReply.NODE_FAILED)
            ? node == null || node.incarnation() > change.epoch()
            : !knowsFenceTimes && node != null && node.incarnation() == change.epoch()) {
          throw createRefusal(leader, nodeId, deployment);
        }
      }
    }
    for (NodeInfo node : leader.host.getImage().nodes().values()) {
      if (!node.live() && !knowsFenceTimes) {
        throw createRefusal(leader, node.id(), deployment);
      } else if (node.live() && !answeredNodes.containsKey(node.id())) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE,
            "store node %s did not report its reads of deployment %s; retry, or use force"
                .formatted(node.id(), deployment));
      }
    }
  }

  private static GenlockException createRefusal(
      LeaderContext leader, String nodeId, String deployment) {
    String fenceProblem = leader.host.describeFenceProblem();
    return new GenlockException(
        ErrorCode.CONFLICT,
        "store node %s failed and may have served within the last minute, so its reads of deployment %s are unknown; %s"
            .formatted(
                nodeId,
                deployment,
                fenceProblem == null ? "wait for 1m, or use force" : fenceProblem));
  }
}
