package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.profile.VersionProfile;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.catalog.generation.DataChangeManager;
import dev.genlock.registry.catalog.generation.DataSwitcher;
import dev.genlock.registry.catalog.generation.DataVersionManager;
import dev.genlock.registry.catalog.machine.Operation;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.DataChange;
import dev.genlock.registry.catalog.state.DataHistory;
import dev.genlock.registry.catalog.state.Evidence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives data changes during one term: it collects the shards' reports, proposes the next step,
 * fails a load whose loader is silent, and expires archived versions. It keeps nothing replicated,
 * because primaries repeat their reports and loaders their calls.
 */
final class DataChangeTracker {
  private static final Logger LOG = LoggerFactory.getLogger(DataChangeTracker.class);
  private static final Duration LOADER_TIMEOUT = Duration.ofSeconds(30);
  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000L;

  /** What this leader has heard of a change in the state that began at {@code stateEpoch}. */
  private static final class Step {
    final String sourceName;
    final DataChange change;
    final long stateEpoch;
    final Map<Integer, Map<Integer, NodeMessage.DataVersionReady>> reportsByTableAndShard =
        new HashMap<>();
    long lastContactNanos;
    boolean proposing;

    Step(String sourceName, DataChange change, long stateEpoch, long nowNanos) {
      this.sourceName = sourceName;
      this.change = change;
      this.stateEpoch = stateEpoch;
      lastContactNanos = nowNanos;
    }
  }

  private final LeaderContext leader;
  private final ShardMonitor monitor;
  private final Map<String, Step> stepsBySourceName = new HashMap<>();
  private final Map<Integer, String> sourceNamesByTableId = new HashMap<>();
  private Map<String, DataHistory> indexedHistories = Map.of();
  private boolean expiring;

  DataChangeTracker(LeaderContext leader, ShardMonitor monitor) {
    this.leader = leader;
    this.monitor = monitor;
    leader.host.getLoop().execute(this::checkTimeouts);
  }

  void recordLoaderContact(String sourceName, int changeId) {
    updateSteps();
    Step step = stepsBySourceName.get(sourceName);
    if (step != null && step.change.id() == changeId) {
      step.lastContactNanos = leader.host.getLoop().getNanoTime();
    }
  }

  void addReport(NodeMessage.DataVersionReady report) {
    Step step = findStep(report.tableId(), report.stateEpoch());
    if (step == null) {
      return;
    }
    step.reportsByTableAndShard
        .computeIfAbsent(report.tableId(), _ -> new HashMap<>())
        .put(report.shardId(), report);
    DataSwitcher.Reports reports = step.proposing ? null : sumReports(step);
    if (reports != null) {
      List<Integer> sourceIds = leader.createEditor().listGroupingIds(step.sourceName);
      propose(
          step,
          Operation.fromEdit(
              command -> DataSwitcher.advanceChange(command.editor, reports, command.evidence)),
          monitor.querySourceStatuses(sourceIds));
    }
  }

  void addFailure(NodeMessage.WorkFailed failure) {
    Step step = findStep(failure.id(), failure.epoch());
    if (step != null) {
      proposeFailure(step, new Refusal(failure.code(), failure.reason()));
    }
  }

  private @Nullable Step findStep(int tableId, long stateEpoch) {
    updateSteps();
    Step step = stepsBySourceName.get(sourceNamesByTableId.get(tableId));
    return step != null && step.stateEpoch == stateEpoch ? step : null;
  }

  /** Every step of a change alters its {@link DataHistory}, so an unchanged map needs no work. */
  @SuppressWarnings("ReferenceEquality") // The map is immutable.
  private void updateSteps() {
    Map<String, DataHistory> histories = leader.stateMachine.getState().dataHistories();
    if (histories == indexedHistories) {
      return;
    }
    indexedHistories = histories;
    stepsBySourceName
        .values()
        .removeIf(
            step ->
                !step.change.equals(
                        histories.getOrDefault(step.sourceName, DataHistory.EMPTY).pending())
                    || listStagedVersions(step.change).getFirst().stateEpoch() != step.stateEpoch);
    sourceNamesByTableId.clear();
    histories.forEach(
        (name, history) -> {
          DataChange change = history.pending();
          if (change != null) {
            List<DataVersion> staged = listStagedVersions(change);
            staged.forEach(version -> sourceNamesByTableId.put(version.tableId(), name));
            long nowNanos = leader.host.getLoop().getNanoTime();
            stepsBySourceName.putIfAbsent(
                name, new Step(name, change, staged.getFirst().stateEpoch(), nowNanos));
          }
        });
  }

  private List<DataVersion> listStagedVersions(DataChange change) {
    return change.listStagedVersions(leader.host.getImage().sources());
  }

  /** Returns null until the change can advance and each shard in use has reported each table. */
  private DataSwitcher.@Nullable Reports sumReports(Step step) {
    ClusterImage image = leader.host.getImage();
    List<DataChange.Part> parts = step.change.parts();
    List<DataVersion> staged = listStagedVersions(step.change);
    List<Integer> allShardIds = new ArrayList<>();
    SortedMap<Integer, DataSwitcher.Totals> totals = new TreeMap<>();
    for (int i = 0; i < parts.size(); i++) {
      int keyspaceId =
          Objects.requireNonNull(image.sources().get(parts.get(i).sourceId())).keyspaceId();
      Keyspace keyspace = Objects.requireNonNull(image.keyspaces().get(keyspaceId));
      if (!DataSwitcher.canAdvance(staged.getFirst().state(), keyspace)) {
        return null;
      }
      List<Integer> shardIds = keyspace.shardIds().stream().distinct().toList();
      allShardIds.addAll(shardIds);
      Map<Integer, NodeMessage.DataVersionReady> reportsByShard =
          step.reportsByTableAndShard.getOrDefault(staged.get(i).tableId(), Map.of());
      if (!reportsByShard.keySet().containsAll(shardIds)) {
        return null;
      }
      List<NodeMessage.DataVersionReady> reports =
          shardIds.stream().map(reportsByShard::get).toList();
      totals.put(
          parts.get(i).sourceId(),
          new DataSwitcher.Totals(
              reports.stream().mapToLong(NodeMessage.DataVersionReady::freshRowCount).sum(),
              reports.stream().mapToLong(NodeMessage.DataVersionReady::deletedFreshRowCount).sum(),
              reports.stream().mapToLong(NodeMessage.DataVersionReady::deletedRowCount).sum(),
              reports.stream().mapToLong(NodeMessage.DataVersionReady::keptRowCount).sum(),
              VersionProfile.mergeShards(
                  reports.stream().map(NodeMessage.DataVersionReady::profile).toList())));
    }
    return new DataSwitcher.Reports(step.sourceName, step.stateEpoch, allShardIds, totals);
  }

  private void checkTimeouts() {
    if (leader.isClosed()) {
      return;
    }
    leader.host.getLoop().schedule(CHECK_INTERVAL_NANOS, this::checkTimeouts);
    updateSteps();
    long nowNanos = leader.host.getLoop().getNanoTime();
    for (Step step : new TreeMap<>(stepsBySourceName).values()) {
      if (listStagedVersions(step.change).getFirst().state() == DataVersion.State.LOADING
          && nowNanos - step.lastContactNanos > LOADER_TIMEOUT.toNanos()) {
        String reason = "its loader was silent for " + Durations.format(LOADER_TIMEOUT);
        proposeFailure(step, new Refusal(ErrorCode.CONFLICT, reason));
      }
    }
    if (!expiring && !indexedHistories.isEmpty()) {
      proposeExpiry();
    }
  }

  private void proposeExpiry() {
    expiring = true;
    CatalogEditor editor = leader.createEditor();
    var _ =
        leader
            .runInBackground(
                () -> {
                  DataVersionManager.expireVersions(editor);
                  return editor.image.hasChanges();
                })
            .thenCompose(
                due ->
                    due
                        ? leader.execute(
                            Operation.fromEdit(
                                command -> DataVersionManager.expireVersions(command.editor)),
                            leader.createEmptyEvidence(),
                            LeaderContext.INTERNAL,
                            "")
                        : CompletableFuture.completedFuture(null))
            .whenComplete(
                (_, failure) -> {
                  expiring = false;
                  logDefect(failure);
                });
  }

  private void proposeFailure(Step step, Refusal cause) {
    if (!step.proposing) {
      int changeId = step.change.id();
      propose(
          step,
          Operation.fromEdit(
              command ->
                  DataChangeManager.failChange(command.editor, step.sourceName, changeId, cause)),
          CompletableFuture.completedFuture(leader.createEmptyEvidence()));
    }
  }

  /** The history names the caller of the change. The next report repeats a failed proposal. */
  private void propose(Step step, Operation operation, CompletableFuture<Evidence> statusQuery) {
    step.proposing = true;
    AdminOptions options = LeaderContext.INTERNAL.withCaller(step.change.caller());
    var _ =
        statusQuery
            .thenCompose(evidence -> leader.execute(operation, evidence, options, ""))
            .whenComplete(
                (_, failure) -> {
                  step.proposing = false;
                  logDefect(failure);
                });
  }

  private static void logDefect(@Nullable Throwable failure) {
    if (failure != null && !(LeaderContext.getCause(failure) instanceof GenlockException)) {
      LOG.error("cannot advance or expire data versions", failure);
    }
  }
}
