package dev.genlock.registry.catalog.generation;

import dev.genlock.aggregate.ViewAggregator;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.Messages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Owns the rules that a source's {@code retention} adds to an apply. */
final class RetentionRules {
  private RetentionRules() {}

  /**
   * Returns {@code source} as an apply of {@code definition} leaves it. Until the gap of a restore
   * ends, an apply may repeat one that a later one has undone, so a shorter retention waits.
   */
  static SourceGeneration applyDefinition(
      CatalogEditor editor, SourceGeneration source, SourceDefinition definition) {
    SourceGeneration redefined = source.withDefinition(definition);
    Long backupMicros = RestoreManager.findOpenGapMicros(editor, source.id());
    if (backupMicros != null
        && source.expiryPausedAtMicros() == null
        && isLonger(source.definition(), definition, editor.nowMicros)) {
      redefined = redefined.withExpiryPausedAtMicros(backupMicros);
    }
    return keepFloor(source, redefined, editor.nowMicros);
  }

  /**
   * Returns {@code redefined}. If it has a lower retention floor, the writes that {@code source}
   * had expired stay ignored: their tombstones are gone, so a replay would restore deleted rows.
   */
  private static SourceGeneration keepFloor(
      SourceGeneration source, SourceGeneration redefined, long nowMicros) {
    long floorMicros = source.getRetentionFloorMicros(nowMicros);
    return redefined.getRetentionFloorMicros(nowMicros) >= floorMicros
        ? redefined
        : redefined.withRowsExpiredBefore(floorMicros);
  }

  private static boolean isLonger(SourceDefinition first, SourceDefinition second, long nowMicros) {
    return first.computeRetentionFloorMicros(nowMicros)
        < second.computeRetentionFloorMicros(nowMicros);
  }

  /**
   * Returns {@code source} with {@code retention} from {@code timeMicros} on, if that is longer.
   */
  static SourceGeneration lengthenRetention(
      SourceGeneration source, @Nullable Duration retention, long timeMicros) {
    SourceDefinition definition = source.definition().withRetention(retention);
    return isLonger(definition, source.definition(), timeMicros)
        ? keepFloor(source, source.withDefinition(definition), timeMicros)
        : source;
  }

  /**
   * Gives a generation whose expiry is paused the retention of its {@code successor}, if that is
   * longer. The old cluster may have lengthened it first, which no apply of the successor repeats.
   */
  static void adoptRetention(CatalogEditor editor, int sourceId, SourceDefinition successor) {
    SourceGeneration source = editor.image.sources.find(sourceId);
    if (source != null
        && source.expiryPausedAtMicros() != null
        && source.definition().isEventSource() == successor.isEventSource()) {
      SourceGeneration lengthened =
          lengthenRetention(source, successor.retention(), editor.nowMicros);
      recordChange(editor, lengthened);
      editor.image.sources.put(lengthened);
    }
  }

  /** Records a lengthened retention of a source that has been written. It precedes the change. */
  static void recordChange(CatalogEditor editor, SourceGeneration redefined) {
    SourceProgress progress = editor.getProgress(redefined.id());
    if (!Objects.equals(
            editor.getSource(redefined.id()).expiredBeforeMicros(), redefined.expiredBeforeMicros())
        && progress.mayHaveRows()) {
      editor.editProgress(redefined.id(), edited -> edited.recordRetentionChange(editor.nowMicros));
    }
  }

  /**
   * Removes the floors of earlier retentions that follow {@code asOfMicros}, if no generation of
   * the source has ever had a write, so that they cannot have removed one.
   */
  static void clearUnusedFloors(
      CatalogEditor editor, String sourceName, long asOfMicros, Evidence evidence) {
    List<Integer> sourceIds = editor.sources.getUnretiredIds(sourceName);
    // The writes of a retired generation, which may have fed the others, are unknown.
    if (sourceIds.size() != editor.sources.getLastNumber(sourceName)
        || editor.getDataHistory(sourceName).lastNumber() > 0
        || !sourceIds.stream().allMatch(id -> isUnwritten(editor, id, evidence))) {
      return;
    }
    for (int sourceId : editor.listGroupingIds(sourceName)) {
      SourceGeneration source = editor.getSource(sourceId);
      Long floorMicros = source.expiredBeforeMicros();
      if (floorMicros != null && floorMicros > asOfMicros) {
        editor.image.sources.put(source.withoutExpiredBeforeMicros());
      }
    }
  }

  private static boolean isUnwritten(CatalogEditor editor, int sourceId, Evidence evidence) {
    return editor.getProgress(sourceId).directWriteMicros() == SourceProgress.NONE
        && evidence.sources().stream().anyMatch(report -> report.sourceId() == sourceId);
  }

  /**
   * Refuses an unretired view generation that would serve rows which its source has removed. If
   * {@code editor} has changed no source, it checks only the changed views.
   */
  static void checkViews(CatalogEditor editor) {
    List<Refusal> refusals = new ArrayList<>();
    Set<Integer> viewIds =
        editor.image.sources.getChangedKeys().isEmpty()
            ? editor.image.views.getChangedKeys()
            : editor.image.views.getAll().keySet();
    for (int viewId : viewIds) {
      ViewGeneration view = Objects.requireNonNull(editor.image.views.find(viewId));
      Duration retention = editor.getSource(view.sourceId()).definition().retention();
      if (retention == null) {
        continue;
      }
      if (view.definition().isAggregate()) {
        checkWindows(editor, view.id(), refusals);
        continue;
      }
      Duration maxStaleness = editor.getViewDefinition(view.id()).maxStaleness();
      if (maxStaleness == null || maxStaleness.compareTo(retention) > 0) {
        refusals.add(
            new Refusal(
                ErrorCode.INVALID_ARGUMENT,
                ("retention %s of source %s is shorter than max_staleness %s of view %s;"
                        + " lengthen retention, or shorten max_staleness and retire the older view generations")
                    .formatted(
                        Durations.format(retention),
                        editor.getSourceName(view.sourceId()),
                        Durations.format(maxStaleness),
                        editor.getViewName(view.id()))));
      }
    }
    Messages.throwIfRefused(refusals);
  }

  private static void checkWindows(CatalogEditor editor, int viewId, List<Refusal> refusals) {
    try {
      ViewAggregator.checkRetention(editor.getViewDefinition(viewId));
    } catch (GenlockException e) {
      refusals.add(
          new Refusal(
              e.getCode(),
              "%s; or retire %s".formatted(e.getMessage(), editor.getViewName(viewId))));
    }
  }
}
