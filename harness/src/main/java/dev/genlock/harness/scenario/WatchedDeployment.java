package dev.genlock.harness.scenario;

import dev.genlock.core.manifest.Manifest;
import dev.genlock.harness.history.Operation;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.protocol.admin.WatchStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The operator's watched promotions of one deployment. The registry's rollbacks of them have no
 * caller, so this reads them from the cluster's history and records them.
 */
final class WatchedDeployment {
  private static final int MAX_HISTORY_LENGTH = 10_000;

  /** About half of the watches should find too many missing values. */
  private static final List<Double> MAX_MISSING_FRACTIONS = List.of(0.0, 0.0, 0.3, 0.99);

  private static final Duration FAILING_WATCH_DURATION = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(300);

  private final Caller caller;
  private final String name;
  private final List<String> initialFeatures;

  /** By the epoch of each watched promotion. */
  private final TreeMap<Long, Long> invokeNanosByEpoch = new TreeMap<>();

  private long recordedEpoch;

  WatchedDeployment(Caller caller, String name, List<String> initialFeatures) {
    this.caller = caller;
    this.name = name;
    this.initialFeatures = initialFeatures;
  }

  CompletableFuture<?> promoteManifest(
      String manifestId, @Nullable String model, Duration timeout) {
    return callPromotion(
        new AdminRequest.PromoteDeployments(
            Map.of(name, manifestId),
            0.0,
            model,
            pickDuration(),
            caller.pickElement(MAX_MISSING_FRACTIONS)),
        timeout);
  }

  CompletableFuture<?> promoteView(String view, int generation, Duration timeout) {
    return callPromotion(
        new AdminRequest.PromoteView(
            view,
            generation,
            List.of(name),
            0.0,
            pickDuration(),
            caller.pickElement(MAX_MISSING_FRACTIONS)),
        timeout);
  }

  /** Watches a new model of the active {@code manifest}, whose reads must roll it back. */
  CompletableFuture<?> runFailingWatch(Manifest manifest, Reader reader) {
    AdminRequest.Promotion promotion =
        new AdminRequest.PromoteDeployments(
            Map.of(name, manifest.id()),
            0.0,
            "failing-" + caller.clock().getAsLong(),
            FAILING_WATCH_DURATION,
            0.0);
    return callPromotion(promotion, AdminOptions.DEFAULT_TIMEOUT)
        .thenCompose(
            _ ->
                caller.repeatUntil(
                    () ->
                        reader
                            .readAbsentKey(name, manifest)
                            .thenCompose(_ -> caller.delayRandomly(POLL_INTERVAL))
                            .thenCompose(_ -> pollStatus())
                            .thenApply(status -> !isWatched(status))))
        .thenCompose(_ -> recordRollbacks());
  }

  /** Yields the deployment's status, and records the state of its watch. */
  private CompletableFuture<StatusReply.Deployment> pollStatus() {
    long invokeNanos = caller.clock().getAsLong();
    return caller
        .callUnrecorded(new AdminRequest.GetStatus(List.of(), List.of(), List.of(name)))
        .thenApply(
            status -> {
              StatusReply.Deployment deployment = status.deployments().getFirst();
              WatchStatus watch = deployment.watch();
              if (watch != null) {
                caller.recordCall(
                    invokeNanos,
                    new Operation.WatchPoll(name, watch.epoch(), watch.resolveState()),
                    null);
              }
              return deployment;
            });
  }

  private static boolean isWatched(StatusReply.Deployment deployment) {
    return deployment.watch() != null && deployment.watch().state().isActive();
  }

  /** Records the automatic rollbacks since the last call. */
  CompletableFuture<?> recordRollbacks() {
    if (invokeNanosByEpoch.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return caller
        .callUnrecorded(new AdminRequest.GetHistory(name, MAX_HISTORY_LENGTH))
        .thenCompose(
            history -> {
              List<Long> epochs =
                  history.entries().reversed().stream()
                      .filter(
                          entry ->
                              entry.caller().equals(HistoryReply.REGISTRY_CALLER)
                                  && entry.action().equals("rollback")
                                  && entry.epoch() > recordedEpoch)
                      .map(HistoryReply.Entry::epoch)
                      .toList();
              // The reply to any change acknowledges all earlier ones, which starts their fence
              // time.
              return epochs.isEmpty()
                  ? CompletableFuture.completedFuture(null)
                  : pollStatus()
                      .thenCompose(
                          _ ->
                              caller.callUnrecorded(
                                  new AdminRequest.CreateManifest(initialFeatures, false)))
                      .thenRun(() -> epochs.forEach(this::recordRollback));
            });
  }

  /** Ends an active watch by revoking manifests, so that no rollback follows the recorded ones. */
  CompletableFuture<?> finishWatch() {
    return invokeNanosByEpoch.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : caller.repeatUntil(this::revokeIfWatched).thenCompose(_ -> recordRollbacks());
  }

  /** Yields true if no watch is active. */
  private CompletableFuture<Boolean> revokeIfWatched() {
    return pollStatus()
        .thenCompose(
            deployment ->
                !isWatched(deployment)
                    ? CompletableFuture.completedFuture(true)
                    : caller
                        .callAdmin(
                            new AdminRequest.RevokeManifest(
                                deployment.manifests().getLast().id(), List.of(name), true))
                        .thenApply(_ -> false));
  }

  private CompletableFuture<?> callPromotion(AdminRequest.Promotion promotion, Duration timeout) {
    long invokeNanos = caller.clock().getAsLong();
    return caller
        .callRollout(promotion, timeout)
        .thenAccept(
            reply ->
                reply.ifPresent(rollout -> invokeNanosByEpoch.put(rollout.epoch(), invokeNanos)));
  }

  private void recordRollback(long epoch) {
    recordedEpoch = epoch;
    AdminRequest.Rollback rollback = new AdminRequest.Rollback(List.of(name), null, null, false);
    caller
        .recorder()
        .accept(
            new Operation(
                HistoryReply.REGISTRY_CALLER,
                Objects.requireNonNull(invokeNanosByEpoch.floorEntry(epoch)).getValue(),
                caller.clock().getAsLong(),
                new Operation.Admin(rollback, epoch, List.of(), null),
                null));
  }

  private Duration pickDuration() {
    return Duration.ofMillis(caller.getRandom().nextLong(1000, 5000));
  }
}
