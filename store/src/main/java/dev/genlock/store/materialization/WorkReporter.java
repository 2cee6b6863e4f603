package dev.genlock.store.materialization;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.profile.VersionProfile;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeMessage.WorkKind;
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.materialization.dataversion.VersionMerge;
import dev.genlock.store.materialization.generation.GenerationIndex;
import dev.genlock.store.materialization.generation.IndexedSource;
import dev.genlock.store.materialization.write.NodeContext;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.state.ColumnState;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.ShardView;
import dev.genlock.store.state.TableCommand;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the registry which data versions this node's shards have merged or switched to, and which
 * background work cannot continue here. Each report is repeated until the image changes.
 */
final class WorkReporter {
  private static final int REPEAT_INTERVAL_TICKS = 5;

  /**
   * Each failure is a log entry of the registry, where thousands at once would delay leases and the
   * routes of reads. The others are reported once these have ended.
   */
  private static final int MAX_BACKFILL_FAILURE_COUNT = 32;

  private final NodeSession session;
  private final ReplicaSet replicas;
  private final NodeContext node;
  private Set<Subject> reported = Set.of();
  private long tickCount;
  private int backfillFailureCount;

  /** What a report is about. {@code kind} is null for a shard's readiness. */
  private record Subject(@Nullable WorkKind kind, int id, long epoch, int shardId) {}

  WorkReporter(NodeSession session, ReplicaSet replicas, NodeContext node) {
    this.session = session;
    this.replicas = replicas;
    this.node = node;
  }

  void tick(Collection<ShardWriter> writers) {
    Map<Subject, NodeMessage> reports = new LinkedHashMap<>();
    backfillFailureCount = 0;
    collectCompilationFailures(reports);
    writers.forEach(writer -> collectProgress(writer, reports));
    if (!node.memory.allowsBackgroundWork()) {
      GenlockException failure = node.memory.createBackgroundFailure();
      replicas
          .getAll()
          .forEach(replica -> collectGrowingWork(replica.getState(), failure, reports));
    }
    boolean repeats = ++tickCount % REPEAT_INTERVAL_TICKS == 0;
    reports.forEach(
        (subject, report) -> {
          if (repeats || !reported.contains(subject)) {
            session.send(report);
          }
        });
    reported = reports.keySet();
  }

  private void collectCompilationFailures(Map<Subject, NodeMessage> reports) {
    for (GenerationIndex.View view : node.generations.getUncompilableViews()) {
      if (view.compilationFailure != null) {
        addBackfillFailure(view.generation.id(), view.compilationFailure, reports);
      }
    }
  }

  private void collectProgress(ShardWriter writer, Map<Subject, NodeMessage> reports) {
    writer
        .producer
        .background
        .listBackfillFailures(MAX_BACKFILL_FAILURE_COUNT)
        .forEach(
            (viewId, failure) -> {
              addBackfillFailure(viewId, failure, reports);
              addReshardFailure(writer.getShardId(), failure, reports);
            });
    if (writer.importFailure != null) {
      addReshardFailure(writer.getShardId(), writer.importFailure, reports);
    }
    collectLostArchive(writer.getShardId(), reports);
    for (VersionMerge merge : writer.producer.background.getMerges()) {
      GenlockException failure = merge.findFailure();
      if (failure != null) {
        addVersionFailure(merge.getVersion(), failure, reports);
      } else if (merge.isCommitted()
          && session.getSavedLayout().ensureSaved(merge.getVersion().stateEpoch())) {
        addReadiness(merge.createReport(session.getImage()), reports);
      }
    }
    for (IndexedSource source : writer.producer.background.getSwitchedSources()) {
      if (!Objects.requireNonNull(replicas.find(writer.getShardId()))
          .isVisible(TableCommand.Kind.SWITCH_VERSION, source.getId())) {
        continue;
      }
      DataVersion version = source.served();
      ShardTable table = writer.getState().findTable(source.getId());
      long rowCount = table == null ? 0 : table.getRows().getRowCount();
      addReadiness(
          new NodeMessage.DataVersionReady(
              writer.getShardId(),
              version.tableId(),
              version.stateEpoch(),
              rowCount,
              0,
              0,
              0,
              0,
              VersionProfile.EMPTY),
          reports);
    }
  }

  /** A reshard that has not switched fails instead, because the serving shards have the rows. */
  private void collectLostArchive(int shardId, Map<Subject, NodeMessage> reports) {
    int versionId = Objects.requireNonNull(replicas.find(shardId)).findLostVersionId();
    IndexedSource source = versionId == 0 ? null : node.generations.findSourceOfVersion(versionId);
    if (source == null) {
      return;
    }
    GenlockException failure =
        new GenlockException(
            ErrorCode.CONFLICT,
            "no voter of shard %d has an intact copy of its archive".formatted(shardId));
    addReshardFailure(shardId, failure, reports);
    SourceGeneration generation = source.generation();
    DataVersion version = generation.findVersion(versionId);
    Keyspace keyspace = session.getImage().keyspaces().get(generation.keyspaceId());
    if (version != null
        && version.state() == DataVersion.State.ARCHIVED
        && keyspace != null
        && keyspace.shardIds().contains(shardId)) {
      addFailure(WorkKind.ARCHIVE_REPAIR, versionId, version.stateEpoch(), failure, reports);
    }
  }

  /** Finds the work that has added rows to a replica, also one that this node does not lead. */
  private void collectGrowingWork(
      ShardState state, GenlockException failure, Map<Subject, NodeMessage> reports) {
    addReshardFailure(state.getShardId(), failure, reports);
    for (ShardTable table : state.getSources()) {
      addStagedFailure(table, failure, reports);
      if (table.getRows().getRowCount() > 0
          && table.getColumns().containsValue(ColumnState.STARTED)) {
        addStartedViewFailures(table, failure, reports);
      }
    }
  }

  private void addStartedViewFailures(
      ShardTable table, GenlockException failure, Map<Subject, NodeMessage> reports) {
    for (ShardView started : table.getViews()) {
      GenerationIndex.View view = node.generations.findView(started.getId());
      if (view != null
          && view.listColumns().stream()
              .anyMatch(column -> table.getColumns().get(column.getId()) == ColumnState.STARTED)) {
        addBackfillFailure(started.getId(), failure, reports);
      }
    }
  }

  private void addStagedFailure(
      ShardTable table, GenlockException failure, Map<Subject, NodeMessage> reports) {
    IndexedSource source =
        table.getStagedRowCount() == 0 ? null : node.generations.findSource(table.getId());
    if (source != null && source.staged() != null) {
      addVersionFailure(source.staged(), failure, reports);
    }
  }

  private void addBackfillFailure(
      int viewId, GenlockException failure, Map<Subject, NodeMessage> reports) {
    if (backfillFailureCount == MAX_BACKFILL_FAILURE_COUNT) {
      return;
    }
    ViewGeneration view = session.getImage().views().get(viewId);
    if (view != null && view.state() == GenerationState.BACKFILLING) {
      int previousCount = reports.size();
      addFailure(WorkKind.BACKFILL, viewId, view.backfillEpoch(), failure, reports);
      backfillFailureCount += reports.size() - previousCount;
    }
  }

  /** Adds nothing unless the shard is a new one of a reshard that has not switched. */
  private void addReshardFailure(
      int shardId, GenlockException failure, Map<Subject, NodeMessage> reports) {
    Roster roster = session.getImage().rosters().get(shardId);
    Keyspace keyspace =
        roster == null ? null : session.getImage().keyspaces().get(roster.keyspaceId());
    Reshard reshard = keyspace == null ? null : keyspace.reshard();
    if (keyspace != null
        && reshard != null
        && reshard.phase() != Reshard.Phase.SWITCHED
        && reshard.idleShardIds().contains(shardId)) {
      addFailure(WorkKind.RESHARD, keyspace.id(), reshard.phaseEpoch(), failure, reports);
    }
  }

  private static void addVersionFailure(
      DataVersion version, GenlockException failure, Map<Subject, NodeMessage> reports) {
    addFailure(WorkKind.DATA_VERSION, version.tableId(), version.stateEpoch(), failure, reports);
  }

  private static void addFailure(
      WorkKind kind,
      int id,
      long epoch,
      GenlockException failure,
      Map<Subject, NodeMessage> reports) {
    reports.putIfAbsent(
        new Subject(kind, id, epoch, 0),
        new NodeMessage.WorkFailed(
            kind, id, epoch, failure.getCode(), String.valueOf(failure.getMessage())));
  }

  private static void addReadiness(
      NodeMessage.DataVersionReady report, Map<Subject, NodeMessage> reports) {
    reports.put(new Subject(null, report.tableId(), report.stateEpoch(), report.shardId()), report);
  }
}
