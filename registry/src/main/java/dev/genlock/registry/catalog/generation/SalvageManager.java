package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ClusterLayout;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.registry.catalog.continuity.Gap;
import dev.genlock.registry.catalog.continuity.Lookbacks;
import dev.genlock.registry.catalog.continuity.ProgressEditor;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.DataHistory;
import dev.genlock.registry.catalog.state.RestoreState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Brings an outdated catalog up to the layout that the store nodes saved. Their rows decide which
 * sources exist and which data version each serves. Views, manifests and routes stay as the catalog
 * has them, because views are computed again from their own definitions.
 */
public final class SalvageManager {
  /** Covers the generations that were both created and retired unseen, as a restore does. */
  private static final int SKIPPED_COUNT = 100;

  private SalvageManager() {}

  /**
   * Returns a description of each generation that was added or retired.
   *
   * @param versionIds the table id of the data version to serve, by source id
   * @param incompleteShardIds the shards that may lack acknowledged writes
   */
  public static List<String> adoptLayout(
      CatalogEditor editor,
      ClusterLayout layout,
      Map<Integer, Integer> versionIds,
      List<Integer> incompleteShardIds,
      Instant salvageTime) {
    RestoreManager.checkNotRestoring(editor);
    ClusterImage image = layout.toImage();
    editor.image.skipToEpoch(image.epoch());
    adoptKeyspaces(editor, image);
    List<String> changes = new ArrayList<>();
    Map<Integer, SourceGeneration> oldSources = editor.image.sources.getAll();
    for (int sourceId : oldSources.keySet()) {
      if (!image.sources().containsKey(sourceId)) {
        recordUnseenRetirement(editor, editor.getSource(sourceId), salvageTime);
        GenerationManager.removeSourceWithViews(editor, sourceId);
        changes.add("retired source " + editor.getSourceName(sourceId) + " and its views");
      }
    }
    for (SourceGeneration source : image.sources().values()) {
      boolean isNew = editor.image.sources.find(source.id()) == null;
      adoptSource(editor, source, versionIds.get(source.id()), isNew, salvageTime);
      recordUnseenApplies(editor, oldSources.get(source.id()), source, layout, salvageTime);
      if (isNew) {
        changes.add("added source " + editor.getSourceName(source.id()));
      }
    }
    adoptInitialLoads(editor, layout);
    retireExpiredViews(editor, oldSources, salvageTime, changes);
    recordLostWrites(editor, image, incompleteShardIds, salvageTime);
    skipIssuedNumbers(editor, layout, image);
    return changes;
  }

  /**
   * Records what the applies that turned {@code oldSource} into {@code source} recorded. The old
   * cluster has checked them against a newer catalog, so none is refused. {@code salvageTime} is
   * the upper bound of their times.
   */
  private static void recordUnseenApplies(
      CatalogEditor editor,
      @Nullable SourceGeneration oldSource,
      SourceGeneration source,
      ClusterLayout layout,
      Instant salvageTime) {
    if (oldSource == null) {
      editor.sources = editor.sources.withCurrent(source.id());

    } else if (DefinitionManager.addsLoadRequirement(oldSource, source.definition())
        && editor.getProgress(source.id()).snapshotMicros() == SourceProgress.NONE
        && !layout.loadedSourceIds().contains(source.id())) {
      editor.editProgress(source.id(), ProgressEditor::markIncomplete);
    }
    Long floorMicros = source.expiredBeforeMicros();
    if (floorMicros != null
        && (oldSource == null || !floorMicros.equals(oldSource.expiredBeforeMicros()))) {
      editor.editProgress(
          source.id(),
          progress -> progress.recordRetentionChange(Timestamps.toMicros(salvageTime)));
    }
  }

  /** The older generations that {@code retired} did not feed may lack its rows. */
  private static void recordUnseenRetirement(
      CatalogEditor editor, SourceGeneration retired, Instant salvageTime) {
    if (retired.id() != retired.getFirstGroupingId()) {
      return;
    }
    String reason =
        editor.getSourceName(retired.id()) + " was retired without a comparison of its rows";
    for (SourceGeneration other : editor.getGenerations(retired)) {
      if (other.id() < retired.id() && !retired.projectionIds().contains(other.id())) {
        other.listGroupingIds().forEach(id -> addGap(editor, id, salvageTime, reason));
      }
    }
  }

  /**
   * Marks the initial loads in {@code layout.loadedSourceIds()} as complete, except for sources
   * that have a READY view in the catalog. For those, the load in {@code layout} may predate one
   * that was required later.
   */
  private static void adoptInitialLoads(CatalogEditor editor, ClusterLayout layout) {
    Set<Integer> loadedIds = new TreeSet<>(layout.loadedSourceIds());
    editor.image.views.getAll().values().stream()
        .filter(view -> view.state() == GenerationState.READY)
        .forEach(view -> loadedIds.remove(view.sourceId()));
    loadedIds.forEach(sourceId -> editor.editProgress(sourceId, ProgressEditor::markComplete));
  }

  private static void adoptKeyspaces(CatalogEditor editor, ClusterImage image) {
    for (int keyspaceId : editor.image.keyspaces.getAll().keySet()) {
      if (!image.keyspaces().containsKey(keyspaceId)) {
        editor.image.keyspaces.remove(keyspaceId);
        editor.lastKeyspaceId = Math.max(editor.lastKeyspaceId, keyspaceId);
      }
    }
    image.keyspaces().values().forEach(editor.image.keyspaces::put);
  }

  /**
   * The old cluster retired these views before it could apply a retention that removes their rows.
   */
  private static void retireExpiredViews(
      CatalogEditor editor,
      Map<Integer, SourceGeneration> oldSources,
      Instant salvageTime,
      List<String> changes) {
    for (ViewGeneration view : editor.image.views.getAll().values()) {
      SourceGeneration source = editor.getSource(view.sourceId());
      Duration retention = source.definition().retention();
      Duration lookback = Lookbacks.compute(view.definition());
      Long floorMicros = source.expiredBeforeMicros();
      boolean lostFreshRows =
          floorMicros != null
              && !floorMicros.equals(
                  Objects.requireNonNull(oldSources.get(source.id())).expiredBeforeMicros())
              && (lookback == null
                  || Timestamps.toInstant(floorMicros).plus(lookback).isAfter(salvageTime));
      if (lostFreshRows
          || (retention != null && (lookback == null || lookback.compareTo(retention) > 0))) {
        GenerationManager.removeView(editor, view.id());
        changes.add("retired view " + editor.getViewName(view.id()));
      }
    }
  }

  /**
   * Records a gap in each source generation of {@code image} whose keyspace lost rows, such as in
   * {@code incompleteShardIds}. The writers' checkpoints follow those rows, so no replay restores
   * them.
   */
  private static void recordLostWrites(
      CatalogEditor editor,
      ClusterImage image,
      List<Integer> incompleteShardIds,
      Instant salvageTime) {
    for (SourceGeneration source : image.sources().values()) {
      Keyspace keyspace = Objects.requireNonNull(image.keyspaces().get(source.keyspaceId()));
      String loss = describeLoss(image, keyspace, editor.image.getFromEpoch(), incompleteShardIds);
      if (loss != null) {
        addGap(editor, source.id(), salvageTime, loss + " without all its acknowledged writes");
      }
    }
  }

  private static @Nullable String describeLoss(
      ClusterImage image, Keyspace keyspace, long catalogEpoch, List<Integer> incompleteShardIds) {
    for (int shardId : keyspace.shardIds()) {
      Roster roster = image.rosters().get(shardId);
      if (incompleteShardIds.contains(shardId)
          || (roster != null && roster.forcedRecoveryEpoch() > catalogEpoch)) {
        return "shard " + shardId + " was salvaged";
      }
    }
    return keyspace.forcedRecoveryEpoch() > catalogEpoch ? "a former shard was recovered" : null;
  }

  private static void adoptSource(
      CatalogEditor editor,
      SourceGeneration source,
      @Nullable Integer versionId,
      boolean isNew,
      Instant salvageTime) {
    DataVersion version =
        versionId == null ? source.getServedVersion() : source.findVersion(versionId);
    if (version == null) {
      throw GenlockException.invalidArgument(
          "the rows of source %s@%d belong to a data version with table id %d, which no layout describes; add the directories of more store nodes"
              .formatted(source.definition().name(), source.number(), versionId));
    }
    DataVersion former =
        isNew
            ? DataVersion.createInitial(source.id())
            : editor.getSource(source.id()).getServedVersion();
    if (isNew) {
      source
          .definition()
          .entities()
          .forEach(entity -> editor.entities = editor.entities.plus(entity.name(), entity));
      DefinitionManager.createProgress(editor, source);
    }
    DefinitionManager.saveSource(
        editor,
        source.withDataVersions(
            List.of(version.withState(DataVersion.State.SERVED, version.stateEpoch()))));
    if (DataVersionManager.adoptServedVersion(editor, source.id(), former)) {
      addGap(editor, source.id(), salvageTime, "a load was undone after the salvaged catalog");
    }
    int lastNumber = source.dataVersions().stream().mapToInt(DataVersion::number).max().orElse(0);
    editor.editDataHistory(
        source.definition().name(),
        history ->
            new DataHistory(
                    Math.max(history.lastNumber(), lastNumber), history.versions(), null, List.of())
                .withoutVersions(
                    other ->
                        other.sourceId() == source.id() && other.number() != version.number()));
  }

  /** A restore skips source numbers itself. */
  private static void skipIssuedNumbers(
      CatalogEditor editor, ClusterLayout layout, ClusterImage image) {
    int lastTableId =
        image.sources().values().stream()
            .flatMapToInt(
                source ->
                    IntStream.concat(
                        IntStream.of(source.id()),
                        source.dataVersions().stream().mapToInt(DataVersion::tableId)))
            .reduce(layout.lastViewId(), Math::max);
    editor.skipTableIds(lastTableId, SKIPPED_COUNT);
    int lastViewNumber =
        editor.views.allIds().keySet().stream()
            .mapToInt(GenerationName::number)
            .reduce(layout.lastViewNumber(), Math::max);
    editor.restore =
        new RestoreState(
            "salvage",
            editor.nowMicros,
            true,
            RestoreManager.getSourceNumberFloor(editor),
            Math.max(lastViewNumber, RestoreManager.getViewNumberFloor(editor)) + SKIPPED_COUNT,
            null);
  }

  /** Adds a gap that no load of the old cluster ends. */
  private static void addGap(
      CatalogEditor editor, int sourceId, Instant salvageTime, String reason) {
    Gap gap =
        new Gap(
            editor.nowMicros, Math.max(editor.nowMicros, Timestamps.toMicros(salvageTime)), reason);
    editor.editProgress(sourceId, progress -> progress.recordNewLoss(gap));
  }
}
