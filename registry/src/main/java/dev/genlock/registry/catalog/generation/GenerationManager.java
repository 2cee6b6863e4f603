package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.catalog.continuity.WriterState;
import dev.genlock.registry.catalog.rollout.PinReasons;
import dev.genlock.registry.catalog.rollout.Pins;
import dev.genlock.registry.catalog.rollout.Retirement;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.Messages;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Owns the transitions of {@link GenerationState}, and the retirement of source generations. */
public final class GenerationManager {
  private GenerationManager() {}

  /**
   * Marks generations READY, or as waiting for their initial loads. A report is ignored unless it
   * names the current backfill and every shard of the keyspace.
   */
  public static void completeBackfills(
      CatalogEditor editor, List<NodeMessage.CompletedBackfill> reports) {
    for (NodeMessage.CompletedBackfill report : reports) {
      ViewGeneration view = editor.image.views.find(report.viewId());
      if (view != null
          && view.state() == GenerationState.BACKFILLING
          && view.backfillEpoch() == report.backfillEpoch()
          && coversKeyspace(editor, report, view.keyspaceId())) {
        editor.backfilledEpochs = editor.backfilledEpochs.plus(view.id(), view.backfillEpoch());
      }
    }
    markWaitingViewsReady(editor);
  }

  /** A sealed reshard may switch to shards that reported as ready before they knew the view. */
  private static boolean coversKeyspace(
      CatalogEditor editor, NodeMessage.CompletedBackfill report, int keyspaceId) {
    Keyspace keyspace = Objects.requireNonNull(editor.image.keyspaces.find(keyspaceId));
    Reshard reshard = keyspace.reshard();
    boolean isSealed = reshard != null && reshard.phase() == Reshard.Phase.SEALED;
    return new HashSet<>(report.shardIds()).containsAll(keyspace.shardIds()) && !isSealed;
  }

  /** Makes {@link SourceGeneration#readableSinceMicros} agree with the progress of the source. */
  static void updateReadableTime(CatalogEditor editor, SourceGeneration source) {
    boolean isReadable = editor.getProgress(source.id()).complete() && !source.restoring();
    if (isReadable == (source.readableSinceMicros() == SourceGeneration.NOT_READABLE)) {
      editor.image.sources.put(
          source.withReadableSinceMicros(
              isReadable ? editor.nowMicros : SourceGeneration.NOT_READABLE));
    }
  }

  /** Marks the backfilled generations READY whose sources are complete and restored. */
  static void markWaitingViewsReady(CatalogEditor editor) {
    if (editor.isRestoring()) {
      return;
    }
    editor.image.sources.getAll().values().forEach(source -> updateReadableTime(editor, source));
    List<String> names = new ArrayList<>();
    for (int viewId : editor.backfilledEpochs.keySet()) {
      ViewGeneration view = Objects.requireNonNull(editor.image.views.find(viewId));
      if (editor.getProgress(view.sourceId()).complete()) {
        setState(editor, view, GenerationState.READY);
        names.add(editor.getViewName(viewId));
      }
    }
    if (!names.isEmpty()) {
      editor.recordChange("ready", Messages.formatList(names), names);
    }
  }

  public static void stopView(CatalogEditor editor, AdminRequest.StopView request) {
    ViewGeneration view = editor.getView(request.view(), request.generation());
    if (view.state().isMaintained()) {
      checkUnneeded(editor, view.id(), request.force());
      setState(editor, view, GenerationState.LAPSED);
      recordChange(editor, "stop", editor.getViewName(view.id()), request.force());
    }
  }

  /** Stops the backfill that {@code failure} names, unless it has ended or started again. */
  public static void failBackfill(CatalogEditor editor, NodeMessage.WorkFailed failure) {
    ViewGeneration view = editor.image.views.find(failure.id());
    if (view != null
        && view.state() == GenerationState.BACKFILLING
        && view.backfillEpoch() == failure.epoch()) {
      String name = editor.getViewName(view.id());
      setState(editor, view, GenerationState.LAPSED);
      editor.backfillFailures = editor.backfillFailures.plus(view.id(), failure.reason());
      editor.recordChange("backfill failed", name + ": " + failure.reason(), List.of(name));
    }
  }

  public static void backfillView(
      CatalogEditor editor, AdminRequest.BackfillView request, MemoryReport report) {
    ViewGeneration view = editor.getView(request.view(), request.generation());
    if (view.state().isMaintained()) {
      return;
    }
    String name = editor.getViewName(view.id());
    if (!request.force()) {
      MemoryEstimator memory = new MemoryEstimator(editor, report);
      memory.addBackfill(view);
      memory.checkFits("the backfill of " + name);
    }
    editor.image.views.put(
        view.withState(GenerationState.BACKFILLING, editor.image.getNextEpoch()));
    editor.backfillFailures = editor.backfillFailures.minus(view.id());
    recordChange(editor, "backfill", name, request.force());
  }

  public static void retireView(CatalogEditor editor, AdminRequest.RetireView request) {
    GenerationName name = new GenerationName(request.view(), request.generation());
    int viewId = editor.views.get(name.name(), name.number()).id();
    if (editor.getViewState(viewId) != GenerationState.RETIRED) {
      checkUnneeded(editor, viewId, request.force());
      removeView(editor, viewId);
      recordChange(editor, "retire", name.toString(), request.force());
    }
  }

  public static void retireSource(
      CatalogEditor editor, AdminRequest.RetireSource request, Evidence evidence) {
    GenerationName name = new GenerationName(request.source(), request.generation());
    Names.checkWholeSource(name.name());
    int sourceId = editor.sources.get(name.name(), name.number()).id();
    if (editor.image.sources.find(sourceId) == null) {
      return;
    }
    List<Integer> groupingIds = editor.getSource(sourceId).listGroupingIds();
    List<Integer> viewIds =
        groupingIds.stream().flatMap(id -> listViewIds(editor, id).stream()).toList();
    List<String> users = new ArrayList<>();
    viewIds.forEach(id -> users.add("view " + editor.getViewName(id) + " reads it"));
    users.addAll(describeOpenWriters(editor, sourceId));
    if (!request.force()) {
      refuseIfUsed("source " + name, PinReasons.copyOf(users));
    }
    // Older generations must learn of the rows that they lack before those rows are dropped.
    SourceManager.requireObserved(editor, evidence, name.name());
    Retirement retirement = new Retirement(editor, Set.copyOf(groupingIds));
    if (!request.force()) {
      Messages.throwIfRefused(
          retirement.compareKeys(evidence).values().stream()
              .flatMap(List::stream)
              .filter(Retirement::isUndecided)
              .toList());
    }
    retirement.recordLosses(evidence);
    groupingIds.forEach(id -> removeSourceWithViews(editor, id));
    recordChange(editor, "retire source", name.toString(), request.force());
    if (!viewIds.isEmpty()) {
      List<String> viewNames = viewIds.stream().map(editor::getViewName).toList();
      editor.recordChange("retire", Messages.formatList(viewNames), viewNames);
    }
  }

  static void removeSourceWithViews(CatalogEditor editor, int sourceId) {
    listViewIds(editor, sourceId).forEach(id -> removeView(editor, id));
    removeSource(editor, sourceId);
  }

  private static List<Integer> listViewIds(CatalogEditor editor, int sourceId) {
    return editor.image.views.getAll().values().stream()
        .filter(view -> view.sourceId() == sourceId)
        .map(ViewGeneration::id)
        .toList();
  }

  static List<String> describeOpenWriters(CatalogEditor editor, int sourceId) {
    return editor.getWriters(sourceId).stream()
        .filter(WriterState::isOpen)
        .map(writer -> "writer session " + writer.name() + " is open")
        .toList();
  }

  static void removeView(CatalogEditor editor, int viewId) {
    editor.image.views.remove(viewId);
    editor.views = editor.views.withRetired(viewId);
    editor.backfillFailures = editor.backfillFailures.minus(viewId);
    editor.backfilledEpochs = editor.backfilledEpochs.minus(viewId);
  }

  static void removeSource(CatalogEditor editor, int sourceId) {
    DataChangeManager.removeGeneration(editor, editor.getSource(sourceId));
    for (SourceGeneration successor : editor.getSuccessors(editor.getSource(sourceId))) {
      editor.image.sources.put(
          successor.withProjectionIds(
              successor.projectionIds().stream().filter(id -> id != sourceId).toList()));
    }
    editor.image.sources.remove(sourceId);
    editor.sources = editor.sources.withRetired(sourceId);
    editor.progress = editor.progress.minus(sourceId);
    editor.partitions = editor.partitions.minus(sourceId);
    editor.getWriters(sourceId).forEach(writer -> editor.removeWriter(sourceId, writer.name()));
  }

  private static void setState(CatalogEditor editor, ViewGeneration view, GenerationState state) {
    editor.image.views.put(view.withState(state, view.backfillEpoch()));
    editor.backfilledEpochs = editor.backfilledEpochs.minus(view.id());
  }

  private static void checkUnneeded(CatalogEditor editor, int viewId, boolean force) {
    if (!force) {
      refuseIfUsed(
          editor.getViewName(viewId),
          Pins.compute(editor, Set.of(viewId)).getOrDefault(viewId, new PinReasons()));
    }
  }

  private static void refuseIfUsed(String name, PinReasons users) {
    if (!users.isEmpty()) {
      throw new GenlockException(
          ErrorCode.GENERATION_IN_USE,
          name + " is in use: " + users.formatList() + "; use force to override");
    }
  }

  private static void recordChange(
      CatalogEditor editor, String action, String name, boolean force) {
    editor.recordChange(action, force ? name + " (forced)" : name, List.of(name));
  }
}
