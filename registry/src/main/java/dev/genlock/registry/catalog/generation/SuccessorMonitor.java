package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.SourceComparison;
import dev.genlock.registry.catalog.continuity.ProgressEditor;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.continuity.Successor;
import dev.genlock.registry.catalog.rollout.ComparisonManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.ArrayList;
import java.util.List;

/**
 * Detects that a producer has left a source generation for a newer one that does not feed it. From
 * cluster version 3 on, {@link ComparisonManager} does.
 */
public final class SuccessorMonitor {
  private SuccessorMonitor() {}

  /** Returns the comparisons that the shards must make to judge {@code sources}. */
  public static List<SourceComparison> listComparisons(
      CatalogEditor editor, List<SourceGeneration> sources) {
    List<SourceComparison> comparisons = new ArrayList<>();
    if (ComparisonManager.isEnabled(editor)) {
      return comparisons;
    }
    for (SourceGeneration older : sources) {
      for (SourceGeneration newer : listSeparateSuccessors(editor, older)) {
        if (newer.keyspaceId() == older.keyspaceId()) {
          comparisons.add(
              new SourceComparison(
                  older.id(),
                  newer.id(),
                  Math.max(
                      editor.getProgress(older.id()).replacedMicros(),
                      older.getRetentionFloorMicros(editor.nowMicros)),
                  editor.getProgress(newer.id()).computeHistoryMicros()));
        }
      }
    }
    return comparisons;
  }

  /** Returns {@link SourceProgress#historyMicros} for a generation that is being created. */
  static long findHistoryMicros(CatalogEditor editor, SourceDefinition definition) {
    long historyMicros = SourceProgress.NONE;
    if (definition.initialLoad() != InitialLoad.NONE) {
      for (int olderId : editor.sources.getUnretiredIds(definition.name())) {
        historyMicros = Math.max(historyMicros, editor.getProgress(olderId).newestEventMicros());
      }
    }
    return Math.min(historyMicros, editor.nowMicros);
  }

  /** Starts, continues or ends the lag of the generation that {@code report} describes. */
  static void compareWithSuccessors(CatalogEditor editor, NodeStatus.Source report) {
    if (ComparisonManager.isEnabled(editor)) {
      ComparisonManager.recordReport(editor, report);
      return;
    }
    SourceGeneration source = editor.getSource(report.sourceId());
    SourceComparison.Result comparison = report.getComparison();
    editor.editProgress(
        source.id(),
        progress -> {
          for (SourceGeneration newer : listSeparateSuccessors(editor, source)) {
            progress.observeSuccessor(
                newer.number(), editor.getProgress(newer.id()).newestEventMicros());
          }
          if (comparison.missedMicros() != SourceProgress.NONE) {
            progress.recordMissedRow(
                editor.sources.get(comparison.newerId()).name().number(),
                comparison.missedMicros());
          }
        });
    Successor successor = editor.getProgress(source.id()).successor();
    if (successor == null) {
      return;
    }
    editor.editProgress(
        source.id(),
        editor.rulesVersion == 0
            ? ProgressEditor::endCaughtUpLag
            : progress ->
                progress.checkSuccessor(findRelation(editor, source, successor), comparison));
  }

  private static Successor.Relation findRelation(
      CatalogEditor editor, SourceGeneration source, Successor successor) {
    for (SourceGeneration newer : editor.getSuccessors(source)) {
      if (newer.number() == successor.number()) {
        return newer.keyspaceId() == source.keyspaceId()
            ? Successor.Relation.SAME_KEYS
            : Successor.Relation.OTHER_KEYS;
      }
    }
    return Successor.Relation.RETIRED;
  }

  private static List<SourceGeneration> listSeparateSuccessors(
      CatalogEditor editor, SourceGeneration source) {
    return editor.getSuccessors(source).stream()
        .filter(newer -> !newer.projectionIds().contains(source.id()))
        .toList();
  }
}
