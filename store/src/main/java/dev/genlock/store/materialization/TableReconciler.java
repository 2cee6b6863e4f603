package dev.genlock.store.materialization;

import dev.genlock.core.image.ViewGeneration;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.state.TableCommand.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Compares a shard's tables with the image, and lists the commands that make them match. */
final class TableReconciler {
  final List<TableCommand> commands = new ArrayList<>();

  /** The image's sources of the shard's keyspace, by id. */
  final List<IndexedSource> sources = new ArrayList<>();

  /** The maintained views whose backfill has started and not ended. */
  final List<ShardTable.View> incompleteViews = new ArrayList<>();

  /** True if a view of the keyspace cannot start yet. */
  boolean awaitsCompilation;

  /** False if the shard maintains a view that this node cannot compute. */
  boolean canCompute = true;

  private final GenerationIndex generations;
  private final ShardState state;

  TableReconciler(GenerationIndex generations, ShardState state, int keyspaceId) {
    this.generations = generations;
    this.state = state;
    for (IndexedSource source : generations.getSources()) {
      if (source.generation().keyspaceId() == keyspaceId) {
        sources.add(source);
      }
    }
    sources.sort(Comparator.comparingInt(IndexedSource::getId));
    sources.forEach(this::reconcileVersions);
    startViews(keyspaceId);
    checkViews();
    dropSources();
  }

  private void reconcileVersions(IndexedSource source) {
    ShardTable.Source table = (ShardTable.Source) state.findTable(source.getId());
    int servedId = table == null ? source.getId() : table.getVersionId();
    int stagedId = table == null ? 0 : table.getStagedVersionId();
    if (servedId != source.served().tableId()) {
      // Only a new shard of a reshard can miss a switch. It archives the rows that it has staged,
      // which are not exported again, and catches up in the next entry.
      if (generations.findSourceOfVersion(stagedId) == null
          || stagedId == source.getStagedVersionId()) {
        addCommand(Kind.STAGE_VERSION, source.getId(), source.served().tableId());
      }
      addCommand(Kind.SWITCH_VERSION, source.getId(), 0);
      if (table != null) {
        table.getViews().forEach(view -> addCommand(Kind.SWITCH_VERSION, view.getId(), 0));
      }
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
      if (view.transform == null) {
        awaitsCompilation = true;
      } else if (!(state.findTable(generation.id()) instanceof ShardTable.View table
          && table.getBackfillEpoch() >= generation.backfillEpoch())) {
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
    for (ShardTable.View table : state.getViews()) {
      GenerationIndex.View view = generations.findView(table.getId());
      if (generations.isFenced(table.getId())) {
        addCommand(Kind.DROP_TABLE, table.getId(), 0);
      } else if (view == null || view.transform == null) {
        canCompute = false;
      } else if (!view.stopping && table.getCompletedEpoch() < table.getBackfillEpoch()) {
        incompleteViews.add(table);
      }
    }
  }

  private void dropSources() {
    for (ShardTable.Source source : state.getSources()) {
      if (generations.findSource(source.getId()) == null && source.getViews().isEmpty()) {
        addCommand(Kind.DROP_TABLE, source.getId(), 0);
      }
    }
    for (int versionId : state.getArchiveIds()) {
      if (generations.findSourceOfVersion(versionId) == null) {
        addCommand(Kind.DROP_ARCHIVE, versionId, 0);
      }
    }
  }

  private void addCommand(Kind kind, int tableId, long value) {
    commands.add(new TableCommand(kind, tableId, value));
  }
}
