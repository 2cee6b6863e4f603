package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.protocol.control.MissingValueCounts;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.registry.catalog.machine.Operation;
import dev.genlock.registry.catalog.rollout.KeyGate;
import dev.genlock.registry.catalog.rollout.WatchEvaluator;
import dev.genlock.registry.catalog.rollout.WatchManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Drives the watches of promotions. A new leader finds each watch's state in the image, and the
 * counts on the store nodes. It misses those of store processes that have ended. Such a watch
 * cannot pass, and runs for its whole duration again from the last start or failure of a store
 * node, so that an outage cannot use up its time.
 */
final class WatchMonitor {
  private static final long POLL_INTERVAL_NANOS = MissingValueCounts.REPORT_INTERVAL_NANOS;

  /** The time after a watch's end in which the last reports arrive. */
  private static final long REPORT_DELAY_MICROS = 2 * POLL_INTERVAL_NANOS / 1000;

  /** Each attempt of a rollback surveys the shards. */
  private static final long RETRY_DELAY_NANOS = 2_000_000_000L;

  private final LeaderServices services;
  private final LeaderContext leader;
  private final WatchCounts counts;

  /** The deployments with a running attempt, each with the epoch of its watch. */
  private final Set<Map.Entry<String, Long>> runningRollbacks = new HashSet<>();

  /** The store processes at the last poll, and the time of the first poll that saw them. */
  private long storeDigest = PromotionWatch.UNKNOWN_STORES;

  private long storeChangeMicros;

  WatchMonitor(LeaderServices services) {
    this.services = services;
    leader = services.leader;
    counts = new WatchCounts(leader.host.getImage());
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
            .thenRun(this::startRollbacks)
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
    long digest =
        PromotionWatch.computeStoreDigest(leader.host.getImage().nodes().values(), NodeInfo::live);
    if (digest != storeDigest) {
      storeDigest = digest;
      storeChangeMicros = editor.nowMicros;
    }
    return collectCounts()
        .thenCompose(
            isComplete ->
                leader.runInBackground(() -> listChanges(editor, deployments, isComplete)))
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

  /** {@code editor} is from before the store nodes were asked. */
  private List<WatchEvaluator.Change> listChanges(
      CatalogEditor editor, List<Deployment> deployments, boolean isComplete) {
    Map<RouteKey, MissingValueCounts> totals = counts.computeTotals();
    List<WatchEvaluator.Change> changes = new ArrayList<>();
    for (Deployment deployment : deployments) {
      PromotionWatch watch = Objects.requireNonNull(deployment.watch());
      boolean isFinal = isComplete && editor.nowMicros >= watch.endMicros() + REPORT_DELAY_MICROS;
      WatchEvaluator.Verdict verdict =
          WatchEvaluator.evaluateWatch(editor, deployment, totals, isFinal);
      boolean mayLackCounts = counts.mayLackCounts(watch);
      boolean isExceeded = verdict != null && verdict.state() == PromotionWatch.State.ROLLING_BACK;
      long endMicros = storeChangeMicros + watch.durationMicros();
      if (isComplete && mayLackCounts && !isExceeded && endMicros > watch.endMicros()) {
        changes.add(new WatchEvaluator.Extension(deployment.name(), watch.epoch(), endMicros));
      } else if (verdict != null) {
        changes.add(mayLackCounts ? verdict.allowForLostCounts() : verdict);
      }
    }
    return changes;
  }

  /** Updates {@link #counts}, and yields whether all live store nodes answered. */
  private CompletableFuture<Boolean> collectCounts() {
    List<CompletableFuture<Boolean>> replies = new ArrayList<>();
    for (NodeInfo node : leader.host.getImage().nodes().values()) {
      CompletableFuture<Boolean> reply = new CompletableFuture<>();
      replies.add(reply);
      leader.host.requestStatus(
          node.id(),
          RegistryMessage.StatusRequest.MISSING_VALUES,
          status -> {
            // After a restart meanwhile, it is unknown which process has answered.
            NodeInfo current = leader.host.getImage().nodes().get(node.id());
            boolean isSameProcess = current != null && current.incarnation() == node.incarnation();
            if (status != null && isSameProcess) {
              counts.putCounts(node, status.routes());
            }
            leader.resume(reply, isSameProcess && (status != null || !node.live()));
          });
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> replies.stream().allMatch(CompletableFuture::join));
  }

  /** The deployments of one promotion share a survey and an epoch. */
  private void startRollbacks() {
    Map<Long, List<String>> namesByEpoch = new TreeMap<>();
    for (Deployment deployment : listDeployments(PromotionWatch.State.ROLLING_BACK)) {
      long epoch = Objects.requireNonNull(deployment.watch()).epoch();
      if (runningRollbacks.add(Map.entry(deployment.name(), epoch))) {
        namesByEpoch.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(deployment.name());
      }
    }
    namesByEpoch.forEach(this::startRollback);
  }

  private void startRollback(long epoch, List<String> names) {
    RequestContext context =
        new RequestContext(
            WatchManager.createRollback(names, epoch), LeaderContext.INTERNAL, services);
    Operation rollback =
        Operation.fromEdit(
            command ->
                WatchManager.rollBackDeployments(command.editor, names, epoch, command.evidence));
    var _ =
        ComparisonWait.run(
                context,
                editor -> planRound(editor, names, epoch),
                evidence -> context.commitAction(rollback.action(), evidence.withRoutes(List.of())))
            .whenComplete(
                (_, failure) -> {
                  LeaderContext.logDefect("cannot advance the watches of promotions", failure);
                  leader
                      .host
                      .getLoop()
                      .schedule(
                          RETRY_DELAY_NANOS,
                          () ->
                              names.forEach(
                                  name -> runningRollbacks.remove(Map.entry(name, epoch))));
                });
  }

  /** Leaves out the deployments that a caller has promoted or rolled back meanwhile. */
  private static ComparisonWait.Round planRound(
      CatalogEditor editor, List<String> names, long epoch) {
    List<String> remainingNames =
        names.stream()
            .filter(
                name ->
                    WatchManager.findWatch(editor, name, epoch, PromotionWatch.State.ROLLING_BACK)
                        != null)
            .toList();
    ComparisonWait.Round round =
        RolloutHandlers.planRound(
            editor, WatchManager.createRollback(remainingNames, epoch), new HashMap<>());
    // One deployment's final refusal must not end the wait of another, whose target is only behind.
    return new ComparisonWait.Round(
        round.scope(),
        round
            .listRefusals()
            .andThen(
                refusals ->
                    refusals.stream()
                        .filter(
                            refusal -> KeyGate.isBehind(refusal) || refusal.code().isRetryable())
                        .toList()));
  }

  private List<Deployment> listDeployments(PromotionWatch.State state) {
    return leader.host.getImage().deployments().values().stream()
        .filter(deployment -> deployment.watch() != null && deployment.watch().state() == state)
        .toList();
  }
}
