package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.generation.SourceManager;
import dev.genlock.registry.catalog.machine.Operation;
import dev.genlock.registry.catalog.rollout.ComparisonPlanner;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.ComparisonEvidence;
import dev.genlock.registry.catalog.state.Evidence;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Owns the leader's knowledge of the shards. It surveys them for commands, and polls them so that
 * the log records the activity of each source, which the replicas may then drop.
 */
final class ShardMonitor {

  private static final long POLL_INTERVAL_NANOS = 2_000_000_000L;

  /** Each node reports each source, so this bounds the share of the loop that polls take. */
  private static final long POLL_INTERVAL_PER_REPORT_NANOS = 20_000L;

  private static final long ACTIVITY_RELEASE_INTERVAL_MICROS = 60_000_000;
  private static final long RETRY_INTERVAL_NANOS = 200_000_000L;
  private static final long RETRY_TIMEOUT_NANOS = 2_000_000_000L;

  private final LeaderContext leader;
  private final MemoryLedger ledger;

  /** The keyspaces whose sources are being surveyed, with the survey that is due afterwards. */
  private final Map<Set<Integer>, SourceStatusQuery> nextQueries = new HashMap<>();

  /** The epoch of the last seal of a reshard whose survey is committed. */
  private long recordedSealEpoch;

  private boolean isRecordingSeal;
  private Set<Integer> watchedIds = Set.of();
  private long watchedEpoch;
  private long releasedUntilMicros;

  private static final class SourceStatusQuery {
    final Set<Integer> sourceIds = new TreeSet<>();
    final CompletableFuture<Evidence> result = new CompletableFuture<>();
    boolean requested;
  }

  ShardMonitor(LeaderContext leader, MemoryLedger ledger) {
    this.ledger = ledger;
    this.leader = leader;
    releasedUntilMicros = leader.host.getClusterTimeMicros();
    leader.host.getLoop().execute(this::poll);
  }

  /** Asks once. The evidence omits what is not covered. */
  CompletableFuture<Evidence> queryStatus(ShardStatusQuery.Scope scope) {
    return ShardStatusQuery.run(leader, scope)
        .thenApply(
            evidence -> {
              ledger.recordSizes(evidence);
              return evidence;
            });
  }

  /** Asks until every shard is covered, long enough to outlast a planned change of primary. */
  CompletableFuture<Evidence> queryStatusWithRetries(ShardStatusQuery.Scope scope) {
    return queryStatusUntil(scope, leader.host.getLoop().getNanoTime() + RETRY_TIMEOUT_NANOS);
  }

  /**
   * Returns the generations that the last poll compared; see {@link
   * ComparisonPlanner#listWatchedIds}.
   */
  Set<Integer> getWatchedIds() {
    return watchedIds;
  }

  CompletableFuture<Boolean> awaitDelay(long delayNanos) {
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    leader.host.getLoop().schedule(delayNanos, () -> leader.resume(delay, true));
    return delay;
  }

  /**
   * Like {@link #queryStatusWithRetries}. The requests that arrive while a survey of the same
   * keyspaces is running share the next one, because each survey asks every primary.
   */
  CompletableFuture<Evidence> querySourceStatuses(List<Integer> sourceIds) {
    Set<Integer> keyspaceIds =
        sourceIds.stream()
            .map(leader.host.getImage().sources()::get)
            .filter(Objects::nonNull)
            .map(SourceGeneration::keyspaceId)
            .collect(Collectors.toSet());
    boolean running = nextQueries.containsKey(keyspaceIds);
    SourceStatusQuery next = nextQueries.computeIfAbsent(keyspaceIds, _ -> new SourceStatusQuery());
    next.sourceIds.addAll(sourceIds);
    next.requested = true;
    if (!running) {
      startNextQuery(keyspaceIds);
    }
    return next.result.thenApply(evidence -> evidence.retainSources(sourceIds));
  }

  private void startNextQuery(Set<Integer> keyspaceIds) {
    SourceStatusQuery next = Objects.requireNonNull(nextQueries.remove(keyspaceIds));
    if (!next.requested) {
      return;
    }
    nextQueries.put(keyspaceIds, new SourceStatusQuery());
    var _ =
        queryStatusWithRetries(ShardStatusQuery.Scope.ofSources(List.copyOf(next.sourceIds)))
            .whenComplete(
                (evidence, failure) -> {
                  startNextQuery(keyspaceIds);
                  if (failure == null) {
                    next.result.complete(evidence);
                  } else {
                    next.result.completeExceptionally(failure);
                  }
                });
  }

  /** Commits the part of {@code evidence} that changes the replicated progress, if any does. */
  CompletableFuture<Boolean> recordEvidence(Evidence evidence) {
    CatalogEditor editor = leader.createEditor();
    return leader
        .runInBackground(() -> selectNews(editor, evidence.sources()))
        .thenCompose(
            news ->
                news.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : leader
                        .execute(
                            Operation.fromEdit(_ -> {}).allowDuringRestore(),
                            new Evidence(
                                evidence.gatheredMicros(),
                                news,
                                List.of(),
                                List.of(),
                                List.of(),
                                ComparisonEvidence.NONE),
                            LeaderContext.INTERNAL,
                            "")
                        .thenApply(_ -> !leader.isClosed()));
  }

  /**
   * Returns whether the log has all progress of the sealed shards of {@code keyspace}, which a
   * reshard does not copy. If not, it starts a survey, and runs {@code onRecorded} after its
   * commit.
   */
  boolean tryRecordSealedShards(Keyspace keyspace, Runnable onRecorded) {
    long sealEpoch = Objects.requireNonNull(keyspace.reshard()).phaseEpoch();
    if (recordedSealEpoch != sealEpoch && !isRecordingSeal) {
      isRecordingSeal = true;
      List<Integer> sourceIds =
          leader.host.getImage().sources().values().stream()
              .filter(source -> source.keyspaceId() == keyspace.id())
              .map(SourceGeneration::id)
              .toList();
      var _ =
          queryStatus(ShardStatusQuery.Scope.ofSources(sourceIds))
              .thenCompose(
                  evidence ->
                      recordEvidence(evidence)
                          .thenApply(_ -> evidence.uncoveredShardIds().isEmpty()))
              .whenComplete(
                  (isCovered, failure) -> {
                    isRecordingSeal = false;
                    if (failure == null && isCovered && !leader.isClosed()) {
                      recordedSealEpoch = sealEpoch;
                      onRecorded.run();
                    }
                  });
    }
    return recordedSealEpoch == sealEpoch;
  }

  private CompletableFuture<Evidence> queryStatusUntil(
      ShardStatusQuery.Scope scope, long deadlineNanos) {
    EventLoop loop = leader.host.getLoop();
    return queryStatus(scope)
        .thenCompose(
            evidence -> {
              if (evidence.uncoveredShardIds().isEmpty()
                  || loop.getNanoTime() - deadlineNanos >= 0) {
                return CompletableFuture.completedFuture(evidence);
              }
              return awaitDelay(RETRY_INTERVAL_NANOS)
                  .thenCompose(_ -> queryStatusUntil(scope, deadlineNanos));
            });
  }

  private void poll() {
    if (leader.isClosed()) {
      return;
    }
    List<Integer> backfillingIds =
        leader.host.getImage().views().values().stream()
            .filter(view -> view.state() == GenerationState.BACKFILLING)
            .map(ViewGeneration::id)
            .toList();

    ShardStatusQuery.Scope scope =
        new ShardStatusQuery.Scope(null, backfillingIds, false, false, List.of(), List.of());
    var _ =
        planWatchedComparisons()
            .thenCompose(comparisons -> queryStatus(scope.withComparisons(comparisons)))
            .thenCompose(
                evidence -> recordEvidence(evidence).thenRun(() -> releaseActivity(evidence)))
            .whenComplete(
                (_, failure) -> {
                  LeaderContext.logDefect("cannot record the progress of sources", failure);
                  leader.host.getLoop().schedule(getPollIntervalNanos(), this::poll);
                });
  }

  /** Tells every live node, since any may hold replicas, that {@code recorded} is committed. */
  private void releaseActivity(Evidence recorded) {
    if (leader.isClosed()
        || !recorded.uncoveredShardIds().isEmpty()
        || recorded.gatheredMicros() - releasedUntilMicros < ACTIVITY_RELEASE_INTERVAL_MICROS) {
      return;
    }
    releasedUntilMicros = recorded.gatheredMicros();
    RegistryMessage.StatusRequest request =
        RegistryMessage.StatusRequest.SHARDS_ONLY.withRecordedUntilMicros(releasedUntilMicros);
    leader.host.getImage().nodes().values().stream()
        .filter(NodeInfo::live)
        .forEach(node -> leader.host.requestStatus(node.id(), request, _ -> {}));
  }

  /** The poll keeps these comparisons running, so that a rollback waits for no scan. */
  private CompletableFuture<ComparisonEvidence> planWatchedComparisons() {
    long epoch = leader.host.getImage().epoch();
    ComparisonPlanner comparisons = new ComparisonPlanner(leader.createEditor());
    Set<Integer> knownIds = epoch == watchedEpoch ? watchedIds : null;
    return leader
        .runInBackground(
            () ->
                comparisons.planComparisons(
                    knownIds == null ? comparisons.listWatchedIds() : knownIds))
        .thenApply(
            planned -> {
              watchedEpoch = epoch;
              watchedIds = planned.targetIds();
              return planned;
            });
  }

  private long getPollIntervalNanos() {
    ClusterImage image = leader.host.getImage();
    return Math.max(
        POLL_INTERVAL_NANOS,
        POLL_INTERVAL_PER_REPORT_NANOS * image.nodes().size() * image.sources().size());
  }

  private static List<NodeStatus.Source> selectNews(
      CatalogEditor editor, List<NodeStatus.Source> reports) {
    Map<Integer, SourceProgress> before = editor.progress;
    SourceManager.recordObservations(editor, reports);
    return reports.stream()
        .filter(r -> !Objects.equals(before.get(r.sourceId()), editor.progress.get(r.sourceId())))
        .toList();
  }
}
