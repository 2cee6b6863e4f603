package dev.genlock.store.materialization.dataversion;

import dev.genlock.core.image.ViewGeneration;
import dev.genlock.store.materialization.generation.GenerationIndex;
import dev.genlock.store.materialization.generation.IndexedSource;
import dev.genlock.store.materialization.write.ShardContext;
import dev.genlock.store.state.ColumnState;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.ShardView;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.state.TableCommand.Kind;
import dev.genlock.transform.StoredColumn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Compares a shard's tables with the image, and lists the commands that make them match. */
public final class TableReconciler {
  public final List<TableCommand> commands = new ArrayList<>();

  /** The image's sources of the shard's keyspace, by id. */
  public final List<IndexedSource> sources = new ArrayList<>();

  /** The maintained views whose backfill has started and not ended. */
  public final List<ShardView> incompleteViews = new ArrayList<>();

  /** By source id, the started columns that a view needs which is not stopping. */
  public final Map<Integer, Set<Long>> incompleteColumnIds = new TreeMap<>();

  /** By source id, the stopped columns. */
  public final Map<Integer, Set<Long>> stoppedColumnIds = new TreeMap<>();

  /** The merges that must end before their switches. */
  public final List<MissedMerge> missedMerges = new ArrayList<>();

  /** True if a view of the keyspace cannot start yet. */
  public boolean awaitsCompilation;

  /** True if reads fail until a backfill ends, as after an upgrade from view tables. */
  public boolean delaysReads;

  /** False if the shard maintains a view that this node cannot compute. */
  public boolean canCompute = true;

  /** The archives that have left the image, but that a missed merge may still read. */
  private final Set<Integer> mergedArchiveIds = new TreeSet<>();

  private final ShardContext shard;
  private final GenerationIndex generations;
  private final ShardState state;
  private final long forcedRecoveryEpoch;
  private final Map<Integer, MissedMerge> mergesByVersionId;

  /** By source id, the columns of the shard's views once the commands have been applied. */
  private final Map<Integer, Set<Long>> requiredColumnIds = new TreeMap<>();

  /** {@code mergesByVersionId} keeps the progress of missed merges, by their staged versions. */
  public TableReconciler(
      ShardContext shard,
      int keyspaceId,
      long forcedRecoveryEpoch,
      Map<Integer, MissedMerge> mergesByVersionId) {
    this.forcedRecoveryEpoch = forcedRecoveryEpoch;
    this.mergesByVersionId = mergesByVersionId;
    this.shard = shard;
    generations = shard.node().generations;
    state = shard.state();
    for (IndexedSource source : generations.getSources()) {
      if (source.generation().keyspaceId() == keyspaceId) {
        sources.add(source);
      }
    }
    sources.sort(Comparator.comparingInt(IndexedSource::getId));
    sources.forEach(this::reconcileVersions);
    startViews(keyspaceId);
    checkViews();
    if (canCompute) {
      reconcileColumns();
    }
    dropSources();
  }

  private void reconcileVersions(IndexedSource source) {
    ShardTable table = state.findTable(source.getId());
    int servedId = table == null ? source.getId() : table.getVersionId();
    int stagedId = table == null ? 0 : table.getStagedVersionId();
    if (servedId != source.served().tableId()) {
      // A new shard of a reshard can miss a switch. It archives the rows that it has staged, which
      // are not exported again, and catches up in the next entry. A recovered shard merges first.
      boolean needsMerge = table != null && source.served().mayPrecedeRecovery(forcedRecoveryEpoch);
      if (needsMerge) {
        source
            .generation()
            .listRemovedVersions()
            .forEach(version -> mergedArchiveIds.add(version.tableId()));
      }
      if (generations.findSourceOfVersion(stagedId) == null
          || stagedId == source.getStagedVersionId()) {
        addCommand(Kind.STAGE_VERSION, source.getId(), source.served().tableId());
        if (needsMerge) {
          return;
        }
      } else if (table != null && needsMerge) {
        MissedMerge merge =
            mergesByVersionId.computeIfAbsent(stagedId, _ -> new MissedMerge(shard, source, table));
        if (!merge.isFinished()) {
          missedMerges.add(merge);
          return;
        }
      }
      addCommand(Kind.SWITCH_VERSION, source.getId(), 0);

      stagedId = 0;
    }
    if (stagedId != source.getStagedVersionId()) {
      addCommand(Kind.STAGE_VERSION, source.getId(), source.getStagedVersionId());
    }
  }

  private void startViews(int keyspaceId) {
    for (GenerationIndex.View view : generations.getViews()) {
      ViewGeneration generation = view.generation;
      if (generation.keyspaceId() != keyspaceId || view.stopping) {
        continue;
      }
      ShardView started = state.findView(generation.id());
      if (view.transform == null) {
        awaitsCompilation = true;
      } else if (started == null || started.getBackfillEpoch() < generation.backfillEpoch()) {
        requireColumns(view);
        commands.add(
            new TableCommand(
                Kind.START_VIEW,
                generation.id(),
                generation.sourceId(),
                generation.backfillEpoch()));
      }
    }
  }

  private void checkViews() {
    for (ShardView started : state.getViews()) {
      GenerationIndex.View view = generations.findView(started.getId());
      if (generations.isFenced(started.getId())) {
        addCommand(Kind.DROP_TABLE, started.getId(), 0);
      } else if (view == null || view.transform == null) {
        canCompute = false;
      } else {
        requireColumns(view);
        if (!view.stopping && started.getCompletedEpoch() < started.getBackfillEpoch()) {
          incompleteViews.add(started);
        }
      }
    }
  }

  /**
   * Records the derived columns that {@code view} requires. A view that is marked complete may
   * still need their backfill, if a release with view tables completed it.
   */
  private void requireColumns(GenerationIndex.View view) {
    int sourceId = view.generation.sourceId();
    for (StoredColumn column : view.listColumns()) {
      addColumn(requiredColumnIds, sourceId, column.getId());
      if (!view.stopping && findColumnState(sourceId, column.getId()) == ColumnState.STARTED) {
        addColumn(incompleteColumnIds, sourceId, column.getId());
        delaysReads |= state.isViewComplete(view.generation.id(), view.generation.backfillEpoch());
      }
    }
  }

  private void reconcileColumns() {
    requiredColumnIds.forEach(
        (sourceId, columnIds) -> {
          for (long columnId : columnIds) {
            ColumnState columnState = findColumnState(sourceId, columnId);
            if (columnState == null || columnState == ColumnState.STOPPED) {
              addCommand(Kind.START_COLUMN, sourceId, columnId);
            }
          }
        });
    for (ShardTable source : state.getSources()) {
      Set<Long> requiredIds = requiredColumnIds.getOrDefault(source.getId(), Set.of());
      for (Map.Entry<Long, ColumnState> column : source.getColumns().entrySet()) {
        if (column.getValue() == ColumnState.STOPPED) {
          addColumn(stoppedColumnIds, source.getId(), column.getKey());
        } else if (!requiredIds.contains(column.getKey())) {
          addCommand(Kind.STOP_COLUMN, source.getId(), column.getKey());
        }
      }
    }
  }

  private @Nullable ColumnState findColumnState(int sourceId, long columnId) {
    ShardTable source = state.findTable(sourceId);
    return source == null ? null : source.getColumns().get(columnId);
  }

  private static void addColumn(Map<Integer, Set<Long>> columnIds, int sourceId, long columnId) {
    columnIds.computeIfAbsent(sourceId, _ -> new TreeSet<>()).add(columnId);
  }

  private void dropSources() {
    for (ShardTable source : state.getSources()) {
      if (generations.findSource(source.getId()) == null && source.getViews().isEmpty()) {
        addCommand(Kind.DROP_TABLE, source.getId(), 0);
      }
    }
    for (int versionId : state.getArchiveIds()) {
      if (generations.findSourceOfVersion(versionId) == null
          && !mergedArchiveIds.contains(versionId)) {
        addCommand(Kind.DROP_ARCHIVE, versionId, 0);
      }
    }
  }

  private void addCommand(Kind kind, int tableId, long value) {
    commands.add(new TableCommand(kind, tableId, value));
  }
}
