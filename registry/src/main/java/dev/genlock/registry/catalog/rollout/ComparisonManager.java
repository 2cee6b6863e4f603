package dev.genlock.registry.catalog.rollout;

import static dev.genlock.protocol.control.SourceComparison.isAhead;
import static dev.genlock.registry.catalog.continuity.ComparisonState.NEVER;
import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.protocol.control.GenerationComparison.Difference;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.registry.catalog.continuity.ComparisonEditor;
import dev.genlock.registry.catalog.continuity.ComparisonState;
import dev.genlock.registry.catalog.continuity.MissedRows;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.DataHistory;
import dev.genlock.registry.catalog.state.Evidence;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a source generation lacks the rows of another one that does not feed it. From
 * cluster version 3 on, it replaces {@code SuccessorMonitor}.
 */
public final class ComparisonManager {
  private ComparisonManager() {}

  public static boolean isEnabled(CatalogEditor editor) {
    return editor.image.hasClusterVersion(ClusterVersion.RELEASE_0_3);
  }

  /** Returns the requests by which the shards judge all generations of {@code sources}. */
  public static @Nullable List<GenerationComparison> listComparisons(
      CatalogEditor editor, List<SourceGeneration> sources) {
    if (!isEnabled(editor) || editor.isRestoring()) {
      return null;
    }
    Set<String> names = new HashSet<>();
    List<GenerationComparison> requests = new ArrayList<>();
    for (SourceGeneration source : sources) {
      if (names.add(source.definition().name())) {
        List<GenerationComparison> candidates =
            editor.getGenerations(source).stream().map(g -> createRequest(editor, g)).toList();
        if (candidates.stream().anyMatch(request -> !request.otherIds().isEmpty())) {
          requests.addAll(candidates);
        }
      }
    }
    return requests;
  }

  /** Returns {@code target} and the generations whose reports its gate needs, the oldest first. */
  public static List<SourceGeneration> listNeededGenerations(
      CatalogEditor editor, SourceGeneration target) {
    return editor.getGenerations(target).stream()
        .filter(other -> other.id() >= target.id() || needsRowsOf(editor, target, other))
        .toList();
  }

  /** Returns the ids of the generations whose comparison with the reported one is incomplete. */
  public static List<Integer> listUncomparedIds(CatalogEditor editor, NodeStatus.Source report) {
    if (!isEnabled(editor)) {
      return List.of();
    }
    List<Integer> ids =
        new ArrayList<>(listSameKeyIds(editor, editor.getSource(report.sourceId())));
    for (Difference difference : report.getDifferences().differences()) {
      if (difference.complete()) {
        ids.remove(Integer.valueOf(difference.otherId()));
      }
    }
    return ids;
  }

  /**
   * Makes the rows that older generations receive from now on count for {@code sourceId}. Before
   * its first route, its producer need not have moved to it yet.
   */
  public static void requireOlderRows(CatalogEditor editor, int sourceId) {
    if (!isEnabled(editor) || getState(editor, sourceId).olderFloorMicros() != NEVER) {
      return;
    }
    long floorMicros =
        editor.getGenerations(editor.getSource(sourceId)).stream()
            .filter(older -> older.id() < sourceId)
            .mapToLong(older -> editor.getProgress(older.id()).newestEventMicros())
            .reduce(NONE, Math::max);
    edit(editor, sourceId, c -> c.requireOlderRows(Math.min(floorMicros, editor.nowMicros)));
  }

  /**
   * Derives what earlier cluster versions did not record of the generations {@code sourceIds}:
   * whether a deployment can return to each, and whether its load may have deleted rows.
   */
  public static void convertGenerations(CatalogEditor editor, List<Integer> sourceIds) {
    if (sourceIds.isEmpty()) {
      return;
    }
    Set<Integer> routedIds =
        editor.image.deployments.getAll().values().stream()
            .flatMap(deployment -> deployment.routes().stream())
            .flatMap(route -> route.viewIds().stream())
            .map(viewId -> editor.views.get(viewId).sourceId())
            .collect(Collectors.toSet());
    for (int id : sourceIds) {
      SourceGeneration source = editor.getSource(id);
      editor.editProgress(
          id, progress -> progress.recordReplace(source.getServedVersion().asOfMicros()));
      if (editor.getProgress(id).complete()) {
        edit(editor, id, ComparisonEditor::recordInitialLoad);
      }
      if (routedIds.contains(id)
          || !Objects.equals(editor.sources.currentIds().get(source.definition().name()), id)) {
        requireOlderRows(editor, id);
        // Its producer may have left it already, at any time after its newest row.
        long newestMicros = editor.getProgress(id).newestEventMicros();
        edit(editor, id, comparison -> comparison.requireOlderRows(newestMicros));
      }
    }
    for (int id : sourceIds) {
      SourceGeneration source = editor.getSource(id);
      DataVersion served = source.getServedVersion();
      DataHistory history = editor.getDataHistory(source.definition().name());
      int replacedNumber = history.getVersion(id, served.number()).replacedNumber();
      DataHistory.Archive replaced = history.getVersion(id, replacedNumber).archive();
      boolean mayHaveDeleted = replacedNumber != 0 || (replaced != null && replaced.rowCount() > 0);
      if (served.number() != 0) {
        recordDeletion(editor, source, served, mayHaveDeleted);
      }
    }
  }

  /**
   * Records that the load of {@code version} lacks keys, if it has deleted rows or tombstones, or
   * if only snapshots have written another generation with the same keys.
   */
  public static void recordDeletion(
      CatalogEditor editor, SourceGeneration source, DataVersion version, boolean hasDeletedRows) {
    if (isEnabled(editor)
        && (hasDeletedRows
            || listTargets(editor, source).stream()
                .filter(target -> target.keyspaceId() == source.keyspaceId())
                .map(target -> editor.getProgress(target.id()))
                .anyMatch(
                    target ->
                        target.streamMicros() == NONE
                            && version.asOfMicros() >= target.replacedMicros()))) {
      edit(editor, source.id(), comparison -> comparison.recordDeletion(version.number()));
    }
  }

  /** A definition that is applied again may be the target of a rollback, or be left by a revert. */
  public static void recordApply(CatalogEditor editor, SourceGeneration source) {
    editor.getSuccessors(source).forEach(newer -> requireOlderRows(editor, newer.id()));
    if (editor.sources.getAllIds(source.definition().name()).stream()
        .anyMatch(
            id ->
                id != source.id()
                    && editor.sources.get(id).fingerprint().equals(source.fingerprint()))) {
      requireOlderRows(editor, source.id());
    }
  }

  /**
   * Records that the replace load of {@code version} has finished.
   *
   * @param previousAsOfMicros the as-of time of the version that it replaced
   */
  public static void recordReplace(
      CatalogEditor editor,
      SourceGeneration source,
      DataVersion version,
      long previousAsOfMicros,
      boolean hasDeletedRows) {
    if (!isEnabled(editor)) {
      return;
    }
    long asOfMicros = version.asOfMicros();
    recordDeletion(editor, source, version, hasDeletedRows);
    boolean isRestatement = asOfMicros <= previousAsOfMicros;
    int otherRound =
        editor.getGenerations(source).stream()
            .filter(other -> other.keyspaceId() != source.keyspaceId())
            .mapToInt(other -> getState(editor, other.id()).restatements().round())
            .max()
            .orElse(0);
    edit(editor, source.id(), c -> c.advanceRound(isRestatement, hasDeletedRows, otherRound));
    if (isRestatement && hasDeletedRows) {
      requireRestatements(editor, source, version);
    }
    for (SourceGeneration target : listTargets(editor, source)) {
      SourceProgress progress = editor.getProgress(target.id());
      if (target.keyspaceId() != source.keyspaceId()
          && hasDeletedRows
          && isAhead(asOfMicros, progress.replacedMicros())
          && asOfMicros > getFloorMicros(editor, target, source)) {
        edit(editor, target.id(), c -> c.recordMissedRows(source.number(), asOfMicros, asOfMicros));
      }
    }
  }

  /**
   * Makes the generations with other entities need the restated deletes of {@code version}, which
   * is now served. Those with an earlier snapshot are judged by the as-of times instead.
   */
  public static void requireRestatements(
      CatalogEditor editor, SourceGeneration source, DataVersion version) {
    if (!isEnabled(editor)) {
      return;
    }
    int round = getState(editor, source.id()).restatements().deletionRound();
    for (SourceGeneration target : listTargets(editor, source)) {
      if (target.keyspaceId() != source.keyspaceId()) {
        boolean mayRise =
            !isAhead(version.asOfMicros(), editor.getProgress(target.id()).replacedMicros());
        edit(editor, target.id(), c -> c.requireRound(source.number(), round, mayRise));
      }
    }
  }

  /** Returns the generations that may have missed rows of {@code source} without a record. */
  public static List<SourceGeneration> listUndecidedTargets(
      CatalogEditor editor, SourceGeneration source, Evidence evidence) {
    return !isEnabled(editor)
        ? List.of()
        : listTargets(editor, source).stream()
            .filter(
                t -> listUncomparedIds(editor, evidence.getSource(t.id())).contains(source.id()))
            .toList();
  }

  /** Counts every row of {@code source} as missed by the targets that are not fully compared. */
  public static void recordForcedRetirement(
      CatalogEditor editor, SourceGeneration source, Evidence evidence) {
    long newestMicros =
        Math.max(editor.getProgress(source.id()).newestEventMicros(), editor.nowMicros);
    for (SourceGeneration target : listUndecidedTargets(editor, source, evidence)) {
      edit(editor, target.id(), c -> c.recordMissedRows(source.number(), NONE, newestMicros));
    }
  }

  /** Starts, continues or ends the lags of the generation that {@code report} describes. */
  public static void recordReport(CatalogEditor editor, NodeStatus.Source report) {
    SourceGeneration source = editor.getSource(report.sourceId());
    long expiredMicros = getExpiredMicros(editor, source);
    long newestMicros = editor.getProgress(source.id()).newestEventMicros();
    long decidedMicros = Math.max(expiredMicros, editor.getProgress(source.id()).replacedMicros());
    Map<Integer, SourceGeneration> others = new TreeMap<>();
    listOthers(editor, source).forEach(other -> others.put(other.number(), other));
    Map<Integer, Difference> differences = new TreeMap<>();
    for (Difference difference : report.getDifferences().differences()) {
      SourceGeneration other = editor.image.sources.find(difference.otherId());
      if (other != null && others.containsKey(other.number())) {
        differences.put(other.number(), difference);
      }
    }
    Set<Integer> aheadNumbers = new HashSet<>();
    edit(
        editor,
        source.id(),
        comparison -> {
          comparison.updateReplacedRecords();
          for (SourceGeneration other : others.values()) {
            long eventMicros = editor.getProgress(other.id()).newestEventMicros();
            Difference difference = differences.get(other.number());
            if (difference != null && difference.complete()) {
              // The newest row may have been erased or corrected since.
              eventMicros = Math.min(eventMicros, difference.lackedMicros());
            }
            if (isAhead(eventMicros, newestMicros)
                && eventMicros > Math.max(decidedMicros, getFloorMicros(editor, source, other))) {
              comparison.recordMissedRows(other.number(), eventMicros, eventMicros);
              aheadNumbers.add(other.number());
            }
          }
          differences.forEach(
              (number, difference) ->
                  comparison.recordMissedRows(
                      number, difference.oldestMicros(), difference.newestMicros()));
          comparison.removeExpiredRecords(expiredMicros);
        });
    if (isSwitching(source)) {
      // Rows of a version that may yet be rolled back must not end a record for good.
      return;
    }
    for (MissedRows missed : getState(editor, source.id()).missedRows()) {
      SourceGeneration other = others.get(missed.generation());
      Difference difference = differences.get(missed.generation());
      if (aheadNumbers.contains(missed.generation()) || (other != null && isSwitching(other))) {
        continue;
      }
      if (other == null) {
        edit(editor, source.id(), comparison -> comparison.checkRetired(missed));
      } else if (other.keyspaceId() != source.keyspaceId()) {
        edit(editor, source.id(), comparison -> comparison.checkOtherKeys(missed));
      } else if (difference != null) {
        boolean hasAllRows =
            getExpiredMicros(editor, other) <= Math.max(missed.oldestEventMicros(), expiredMicros);
        long inFlightSinceMicros = report.getDifferences().inFlightSinceMicros();
        edit(
            editor,
            source.id(),
            c -> c.checkSameKeys(missed, difference, inFlightSinceMicros, hasAllRows));
      }
    }
  }

  private static boolean isSwitching(SourceGeneration source) {
    DataVersion staged = source.findStagedVersion();
    return staged != null && staged.state() == DataVersion.State.SWITCHING;
  }

  private static GenerationComparison createRequest(CatalogEditor editor, SourceGeneration source) {
    ComparisonState state = getState(editor, source.id());
    DataVersion served = source.getServedVersion();
    return new GenerationComparison(
        source.id(),
        listSameKeyIds(editor, source),
        editor.getProgress(source.id()).replacedMicros(),
        getExpiredMicros(editor, source),
        state.olderFloorMicros(),
        state.missedRows().stream()
            .mapToLong(MissedRows::oldestEventMicros)
            .reduce(NEVER, Math::min),
        editor.getProgress(source.id()).computeHistoryMicros(),
        served.number() >= state.firstDeletionNumber() ? served.asOfMicros() : NONE,
        served.number(),
        state.initialLoadMicros(),
        editor.getProgress(source.id()).mayReceiveHistory()
            || (served.number() == 0 && source.findStagedVersion() != null),
        state.backlogToken());
  }

  private static List<Integer> listSameKeyIds(CatalogEditor editor, SourceGeneration target) {
    return listOthers(editor, target).stream()
        .filter(other -> other.keyspaceId() == target.keyspaceId())
        .map(SourceGeneration::id)
        .toList();
  }

  private static List<SourceGeneration> listOthers(CatalogEditor editor, SourceGeneration target) {
    return editor.getGenerations(target).stream()
        .filter(other -> needsRowsOf(editor, target, other))
        .toList();
  }

  private static List<SourceGeneration> listTargets(CatalogEditor editor, SourceGeneration other) {
    return editor.getGenerations(other).stream()
        .filter(target -> needsRowsOf(editor, target, other))
        .toList();
  }

  /**
   * An older generation that the target feeds also receives the records that lack the added
   * columns. Its rows count only after a revert.
   */
  private static boolean needsRowsOf(
      CatalogEditor editor, SourceGeneration target, SourceGeneration other) {
    if (other.id() >= target.id()) {
      return other.id() != target.id() && !other.projectionIds().contains(target.id());
    }
    ComparisonState state = getState(editor, target.id());
    int currentId =
        editor.sources.currentIds().getOrDefault(target.definition().name(), target.id());
    return state.olderFloorMicros() != NEVER
        && (!target.projectionIds().contains(other.id())
            || currentId < target.id()
            || state.findMissedRows(other.number()) != null);
  }

  private static long getFloorMicros(
      CatalogEditor editor, SourceGeneration target, SourceGeneration other) {
    return other.id() < target.id() ? getState(editor, target.id()).olderFloorMicros() : NONE;
  }

  private static long getExpiredMicros(CatalogEditor editor, SourceGeneration source) {
    return Math.max(
        source.getRetentionFloorMicros(editor.nowMicros),
        Objects.requireNonNullElse(source.expiredBeforeMicros(), NONE));
  }

  private static ComparisonState getState(CatalogEditor editor, int sourceId) {
    return editor.getProgress(sourceId).getComparisonState();
  }

  private static void edit(CatalogEditor editor, int sourceId, Consumer<ComparisonEditor> edit) {
    editor.editProgress(sourceId, progress -> progress.editComparison(edit));
  }
}
