package dev.genlock.registry.catalog.coordinator;

import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.registry.catalog.generation.SourceManager;
import dev.genlock.registry.catalog.rollout.KeyGate;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.ComparisonEvidence;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.host.WorkQueue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the survey of a command while only rule 4 refuses it, up to its timeout. The state
 * machine judges the last evidence again, so a wait that ends early is never unsafe.
 */
final class ComparisonWait {
  private static final long FIRST_INTERVAL_NANOS = 25_000_000;
  private static final long MAX_INTERVAL_NANOS = 800_000_000;

  /** What to ask for, and how to judge the answer. */
  record Round(
      ShardStatusQuery.Scope scope,
      BiFunction<CatalogEditor, Evidence, List<Refusal>> listRefusals) {}

  private final RequestContext context;
  private final Function<CatalogEditor, Round> planRound;
  private final long deadlineNanos;
  private final CompletableFuture<Evidence> result = new CompletableFuture<>();
  private ComparisonEvidence.@Nullable Start start;
  private List<NodeStatus.Source> reports = List.of();
  private long intervalNanos = FIRST_INTERVAL_NANOS;

  private ComparisonWait(
      RequestContext context, Function<CatalogEditor, Round> planRound, long deadlineNanos) {
    this.context = context;
    this.planRound = planRound;
    this.deadlineNanos = deadlineNanos;
  }

  /**
   * Yields the reply of {@code finish} for the last evidence. A client repeats a slow request under
   * the same key, so its attempts share one wait.
   */
  static CompletableFuture<byte[]> run(
      RequestContext context,
      Function<CatalogEditor, Round> planRound,
      Function<Evidence, CompletableFuture<byte[]>> finish) {
    return context.shareAttempts(
        () ->
            awaitEvidence(context, planRound, context.computeDeadlineNanos()).thenCompose(finish));
  }

  /** Yields the last evidence of a wait that ends at {@code deadlineNanos} at the latest. */
  static CompletableFuture<Evidence> awaitEvidence(
      RequestContext context, Function<CatalogEditor, Round> planRound, long deadlineNanos) {
    ComparisonWait wait = new ComparisonWait(context, planRound, deadlineNanos);
    wait.runRound(0);
    return wait.result;
  }

  private void runRound(long delayNanos) {
    var _ =
        (delayNanos == 0
                ? CompletableFuture.completedFuture(true)
                : context.services.monitor.awaitDelay(delayNanos))
            .thenCompose(_ -> planInBackground())
            .thenCompose(
                round ->
                    context
                        .services
                        .monitor
                        .queryStatusWithRetries(round.scope)
                        .thenAccept(evidence -> evaluateRound(round, evidence)))
            .exceptionally(
                failure -> {
                  result.completeExceptionally(failure);
                  return null;
                });
  }

  private CompletableFuture<Round> planInBackground() {
    CatalogEditor editor = createEditor();
    return context.leader.runInBackground(WorkQueue.ROLLOUTS, () -> planRound.apply(editor));
  }

  private void evaluateRound(Round round, Evidence queriedEvidence) {
    reports = queriedEvidence.sources();
    boolean isFirst = start == null;
    if (start == null) {
      start =
          new ComparisonEvidence.Start(
              queriedEvidence.gatheredMicros(),
              queriedEvidence.sources().stream()
                  .collect(
                      Collectors.toMap(
                          NodeStatus.Source::sourceId, NodeStatus.Source::newestEventTimeMicros)));
    }
    Evidence evidence = queriedEvidence.withComparisonStart(start);
    long remainingNanos = deadlineNanos - getNanoTime();
    if (remainingNanos > 0 && !hasOutcome() && isWorthWaiting(round, evidence, isFirst)) {
      runRound(Math.min(remainingNanos, intervalNanos));
      intervalNanos = Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS);
    } else {
      result.complete(evidence);
    }
  }

  /** A wait that has begun outlasts a failover, because the client's retry would start it anew. */
  private boolean isWorthWaiting(Round round, Evidence evidence, boolean isFirst) {
    List<Refusal> refusals = round.listRefusals.apply(createEditor(), evidence);
    return refusals.stream().allMatch(r -> KeyGate.isBehind(r) || r.code().isRetryable())
        && refusals.stream().anyMatch(r -> KeyGate.isBehind(r) || !isFirst);
  }

  /** Includes the last reports, which can change a baseline and with it the comparisons. */
  private CatalogEditor createEditor() {
    CatalogEditor editor = context.leader.createEditor();
    SourceManager.recordObservations(editor, reports);
    return editor;
  }

  private boolean hasOutcome() {
    String key = context.options.idempotencyKey();
    return key != null && context.leader.stateMachine.hasOutcome(key);
  }

  private long getNanoTime() {
    return context.leader.host.getLoop().getNanoTime();
  }
}
