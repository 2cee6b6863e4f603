package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.protocol.control.MissingValueCounts;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.registry.catalog.machine.Operation;
import dev.genlock.registry.catalog.rollout.WatchEvaluator;
import dev.genlock.registry.catalog.rollout.WatchManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Drives the watches of promotions. A new leader finds each watch's state in the image, and the
 * counts on the store nodes. It misses those of store processes that have ended, and such a watch
 * cannot pass. A watch ends only while its routes can be read, and makes up once for the time that
 * an outage has taken.
 */
final class WatchMonitor {
  private static final long POLL_INTERVAL_NANOS = MissingValueCounts.REPORT_INTERVAL_NANOS;

  /** The time in which reports arrive, after a watch's end or after a store node's failure. */
  private static final long REPORT_DELAY_MICROS = 2 * POLL_INTERVAL_NANOS / 1000;

  private final LeaderContext leader;
  private final WatchCounts counts;
  private final WatchOutages outages;
  private final WatchRollbacks rollbacks;

  /**
   * What a poll shows of one watch, apart from its counts.
   *
   * @param isFinal whether the watch has run its time, and all of its reports have arrived
   * @param outageMicros see {@link WatchOutages#getOutageMicros}
   * @param lossMicros when counts may last have been lost, or 0 if none were
   * @param takeoverMicros see {@link WatchOutages#getTakeoverMicros}
   */
  private record Observation(
      Deployment deployment,
      boolean isFinal,
      long outageMicros,
      long lossMicros,
      long takeoverMicros) {}

  WatchMonitor(LeaderServices services) {
    leader = services.leader;
    counts = new WatchCounts(leader.host.getImage());
    outages = new WatchOutages(leader);
    rollbacks = new WatchRollbacks(services, outages);
  }

  /** Polls until the term ends. */
  void schedulePoll() {
    if (!leader.isClosed()) {
      leader.host.getLoop().schedule(POLL_INTERVAL_NANOS, this::pollWatches);
    }
  }

  private void pollWatches() {
    if (leader.isClosed()) {
      return;
    }
    var _ =
        evaluateWatches()
            .thenRun(
                () -> rollbacks.startAttempts(listDeployments(PromotionWatch.State.ROLLING_BACK)))
            .whenComplete(
                (_, failure) -> {
                  LeaderContext.logDefect("cannot advance the watches of promotions", failure);
                  schedulePoll();
                });
  }

  private CompletableFuture<?> evaluateWatches() {
    List<Deployment> deployments = listDeployments(PromotionWatch.State.WATCHING);
    counts.retainWatches(deployments);
    if (deployments.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    CatalogEditor editor = leader.createEditor();
    ClusterImage image = leader.host.getImage();
    return collectCounts(image)
        .thenApply(answeredIds -> observeWatches(deployments, editor.nowMicros, image, answeredIds))
        .thenCompose(
            observations -> leader.runInBackground(() -> listChanges(editor, observations)))
        .thenCompose(
            changes ->
                changes.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : leader.execute(
                        Operation.fromEdit(
                            command -> WatchManager.recordChanges(command.editor, changes)),
                        leader.createEmptyEvidence(),
                        LeaderContext.INTERNAL,
                        ""));
  }

  /** {@code pollMicros} and {@code image} are from before the store nodes were asked. */
  private List<Observation> observeWatches(
      List<Deployment> deployments, long pollMicros, ClusterImage image, Set<String> answeredIds) {
    outages.recordPoll(pollMicros, image, answeredIds);
    // A failed node may go on serving until its failure is confirmed.
    boolean isComplete =
        !outages.hasStoreChangedAfter(pollMicros - REPORT_DELAY_MICROS)
            && image.nodes().values().stream()
                .filter(node -> !answeredIds.contains(node.id()))
                .allMatch(node -> !node.live() && leader.host.getConfirmedEpoch() >= image.epoch());
    List<Observation> observations = new ArrayList<>();
    for (Deployment deployment : deployments) {
      PromotionWatch watch = Objects.requireNonNull(deployment.watch());
      long outageMicros = outages.getOutageMicros(deployment);
      observations.add(
          new Observation(
              deployment,
              isComplete
                  && outageMicros < pollMicros
                  && pollMicros >= watch.endMicros() + REPORT_DELAY_MICROS,
              outageMicros,
              counts.mayLackCounts(watch) ? outages.getStoreChangeMicros() : 0,
              outages.getTakeoverMicros(watch)));
    }
    return observations;
  }

  private List<WatchEvaluator.Change> listChanges(
      CatalogEditor editor, List<Observation> observations) {
    Map<RouteKey, MissingValueCounts> totals = counts.computeTotals();
    List<WatchEvaluator.Change> changes = new ArrayList<>();
    for (Observation observation : observations) {
      WatchEvaluator.Verdict verdict =
          WatchEvaluator.evaluateWatch(editor, observation.deployment, totals, observation.isFinal);
      if (verdict != null) {
        changes.add(allowForOutages(verdict, observation, editor.nowMicros));
      }
    }
    return changes;
  }

  private static WatchEvaluator.Change allowForOutages(
      WatchEvaluator.Verdict verdict, Observation observation, long nowMicros) {
    PromotionWatch watch = Objects.requireNonNull(observation.deployment.watch());
    // Only an earlier leader could have seen whether the silence was an outage.
    long takeoverMicros =
        verdict.state() == PromotionWatch.State.UNREAD ? observation.takeoverMicros : 0;
    long lostMicros =
        Math.max(Math.max(observation.outageMicros, observation.lossMicros), takeoverMicros)
            - watch.getStartMicros();
    if (verdict.state() != PromotionWatch.State.ROLLING_BACK
        && !watch.isExtended()
        && lostMicros > 0) {
      return new WatchEvaluator.Extension(
          verdict.deployment(),
          verdict.epoch(),
          nowMicros + Math.min(lostMicros, watch.durationMicros()));
    }
    return observation.lossMicros > 0 || observation.outageMicros > watch.getStartMicros()
        ? verdict.allowForLostCounts()
        : verdict;
  }

  /** Updates {@link #counts}, and yields the nodes whose process of {@code image} has answered. */
  private CompletableFuture<Set<String>> collectCounts(ClusterImage image) {
    Set<String> answeredIds = new HashSet<>();
    List<CompletableFuture<Boolean>> replies = new ArrayList<>();
    for (NodeInfo node : image.nodes().values()) {
      CompletableFuture<Boolean> reply = new CompletableFuture<>();
      replies.add(reply);
      leader.host.requestStatus(
          node.id(),
          RegistryMessage.StatusRequest.MISSING_VALUES,
          status -> {
            // After a restart meanwhile, it is unknown which process has answered.
            NodeInfo current = leader.host.getImage().nodes().get(node.id());
            if (status != null && current != null && current.incarnation() == node.incarnation()) {
              counts.putCounts(node, status.routes());
              answeredIds.add(node.id());
            }
            leader.resume(reply, true);
          });
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answeredIds);
  }

  private List<Deployment> listDeployments(PromotionWatch.State state) {
    return leader.host.getImage().deployments().values().stream()
        .filter(deployment -> deployment.watch() != null && deployment.watch().state() == state)
        .toList();
  }
}
