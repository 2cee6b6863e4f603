package dev.genlock.registry.catalog.generation;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.admin.GarbageReply;
import dev.genlock.registry.catalog.continuity.SourceProgress;
import dev.genlock.registry.catalog.rollout.PinReasons;
import dev.genlock.registry.catalog.rollout.Pins;
import dev.genlock.registry.catalog.rollout.Retirement;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.GenerationIndex;
import dev.genlock.registry.catalog.state.Messages;
import dev.genlock.registry.catalog.state.StoredManifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Retires the superseded generations that nothing pins, and removes unused manifests and keyspaces.
 */
public final class GarbageCollector {
  private static final String CURRENT = "it is the last applied definition";

  private GarbageCollector() {}

  /** Collects. The reply has no byte counts or read times; the leader fills them in. */
  public static GarbageReply collectGarbage(CatalogEditor editor, Evidence evidence) {
    List<GarbageReply.Generation> generations = new ArrayList<>();
    collectAllViews(editor, generations);
    Map<Integer, List<String>> pins = listSourcePins(editor);
    pinUncomparedSources(editor, evidence, pins);
    new Retirement(editor, selectUnpinnedIds(pins)).recordLosses(evidence);
    pins.forEach(
        (sourceId, reasons) -> {
          if (describeGeneration(
              editor.sources, sourceId, PinReasons.copyOf(reasons), generations)) {
            GenerationManager.removeSource(editor, sourceId);
          }
        });
    List<String> retiredNames =
        generations.stream()
            .filter(GarbageReply.Generation::retired)
            .map(generation -> generation.name() + "@" + generation.generation())
            .toList();
    if (!retiredNames.isEmpty()) {
      editor.recordGenerationChange(
          "gc",
          retiredNames,
          generations.stream()
              .filter(GarbageReply.Generation::retired)
              .map(GarbageReply.Generation::kind)
              .toList());
    }

    int manifestCount = removeUnusedManifests(editor);
    List<Integer> keyspaceIds = removeUnusedKeyspaces(editor);
    editor.catalogUpload = null;
    return new GarbageReply(editor.getEpoch(), 0, generations, manifestCount, keyspaceIds);
  }

  /** Returns the source generations that a collection would retire, and changes {@code editor}. */
  public static Set<Integer> previewRetiredSourceIds(CatalogEditor editor) {
    collectAllViews(editor, new ArrayList<>());
    return selectUnpinnedIds(listSourcePins(editor));
  }

  private static Set<Integer> selectUnpinnedIds(Map<Integer, List<String>> pins) {
    Set<Integer> ids = new TreeSet<>();
    pins.forEach(
        (id, reasons) -> {
          if (reasons.isEmpty()) {
            ids.add(id);
          }
        });
    return ids;
  }

  /** Returns the reasons to keep each unretired source generation. */
  private static Map<Integer, List<String>> listSourcePins(CatalogEditor editor) {
    Map<Integer, List<String>> readersBySourceId = new HashMap<>();
    for (int viewId : editor.views.unretiredIds().values()) {
      readersBySourceId
          .computeIfAbsent(editor.views.get(viewId).sourceId(), id -> new ArrayList<>())
          .add("view " + editor.getViewName(viewId) + " reads it");
    }
    Map<Integer, List<String>> pins = new LinkedHashMap<>();
    for (int sourceId : editor.sources.unretiredIds().values()) {
      // The groupings of an event source are retired together.
      List<Integer> groupingIds = editor.getSource(sourceId).listGroupingIds();
      List<String> reasons =
          new ArrayList<>(listCurrentPin(editor.sources, groupingIds.getFirst()));
      groupingIds.forEach(id -> reasons.addAll(readersBySourceId.getOrDefault(id, List.of())));
      reasons.addAll(GenerationManager.describeOpenWriters(editor, groupingIds.getFirst()));
      if (isRecentlyWritten(editor, groupingIds.getFirst())) {
        reasons.add("it was written within the rollback window");
      }
      pins.put(sourceId, reasons);
    }
    return pins;
  }

  /** Keeps all generations of a source until those that remain have been compared with the rest. */
  private static void pinUncomparedSources(
      CatalogEditor editor, Evidence evidence, Map<Integer, List<String>> pins) {
    Map<String, String> reasonsByName = new HashMap<>();
    new Retirement(editor, selectUnpinnedIds(pins))
        .compareKeys(evidence)
        .forEach(
            (id, refusals) -> {
              if (refusals.stream().anyMatch(Retirement::isUndecided)) {
                reasonsByName.put(
                    getName(editor, id), "it is still being compared with the other generations");
              }
            });
    Set<Integer> silentIds = new HashSet<>(pins.keySet());
    evidence.sources().forEach(report -> silentIds.remove(report.sourceId()));
    silentIds.forEach(
        id -> reasonsByName.put(getName(editor, id), "its shards did not all answer"));
    pins.forEach(
        (id, reasons) ->
            Optional.ofNullable(reasonsByName.get(getName(editor, id))).ifPresent(reasons::add));
  }

  private static String getName(CatalogEditor editor, int sourceId) {
    return Names.removeGroupingSuffix(editor.sources.get(sourceId).name().name());
  }

  private static List<String> listCurrentPin(GenerationIndex index, int id) {
    return Objects.equals(index.currentIds().get(index.get(id).name().name()), id)
        ? List.of(CURRENT)
        : List.of();
  }

  /** Request views come first, because they pin their inputs. */
  private static void collectAllViews(
      CatalogEditor editor, List<GarbageReply.Generation> generations) {
    collectViews(editor, editor.views::isRequestView, generations);
    collectViews(editor, id -> !editor.views.isRequestView(id), generations);
  }

  /**
   * Retires the selected view generations that nothing pins, and adds all to {@code generations}.
   */
  private static void collectViews(
      CatalogEditor editor,
      Predicate<Integer> isSelected,
      List<GarbageReply.Generation> generations) {
    List<Integer> viewIds =
        editor.views.unretiredIds().values().stream().filter(isSelected).toList();
    if (viewIds.isEmpty()) {
      return;
    }
    Map<Integer, PinReasons> pins = Pins.compute(editor);
    for (StoredManifest manifest : editor.manifests.values()) {
      if (!manifest.admitted() && isWithinWindow(editor, manifest.createdMicros())) {
        String reason = "manifest " + manifest.id() + " is new and not admitted yet";
        Pins.addPins(editor, pins, manifest.listViewIds(), reason);
      }
    }
    for (int viewId : viewIds) {
      PinReasons reasons = pins.getOrDefault(viewId, new PinReasons());
      listCurrentPin(editor.views, viewId).forEach(reasons::addFirst);
      if (describeGeneration(editor.views, viewId, reasons, generations)) {
        GenerationManager.removeView(editor, viewId);
      }
    }
  }

  /** Keeps the manifests that are new, admitted, or in a promotion that a rollback can undo. */
  private static int removeUnusedManifests(CatalogEditor editor) {
    Set<String> usedIds = new HashSet<>();
    for (Deployment deployment : editor.image.deployments.getAll().values()) {
      deployment.routes().forEach(route -> usedIds.add(route.manifestId()));
      editor
          .getRouteHistory(deployment.name())
          .listRoutes()
          .forEach(route -> usedIds.add(route.manifestId()));
    }
    List<String> unusedIds =
        editor.manifests.values().stream()
            .filter(manifest -> !isWithinWindow(editor, manifest.createdMicros()))
            .map(StoredManifest::id)
            .filter(id -> !usedIds.contains(id))
            .toList();
    if (!unusedIds.isEmpty()) {
      editor.manifests = editor.manifests.minusAll(unusedIds);
      editor.recordChange("gc", "manifests " + Messages.formatList(unusedIds), List.of());
    }
    return unusedIds.size();
  }

  /** Removes the keyspaces without a source. The store nodes then delete their shards' files. */
  private static List<Integer> removeUnusedKeyspaces(CatalogEditor editor) {
    Set<Integer> unusedIds = new TreeSet<>(editor.image.keyspaces.getAll().keySet());
    editor.image.sources.getAll().values().forEach(source -> unusedIds.remove(source.keyspaceId()));
    for (Roster roster : editor.image.rosters.getAll().values()) {
      if (unusedIds.contains(roster.keyspaceId())) {
        editor.image.rosters.remove(roster.shardId());
      }
    }
    for (int keyspaceId : unusedIds) {
      editor.image.keyspaces.remove(keyspaceId);
      editor.lastKeyspaceId = Math.max(editor.lastKeyspaceId, keyspaceId);
    }
    if (!unusedIds.isEmpty()) {
      editor.recordChange("gc", "keyspaces " + Messages.formatList(unusedIds), List.of());
    }
    return List.copyOf(unusedIds);
  }

  /** Adds a generation to {@code generations}, and returns whether it is garbage. */
  private static boolean describeGeneration(
      GenerationIndex index,
      int id,
      PinReasons reasons,
      List<GarbageReply.Generation> generations) {
    GenerationName name = index.get(id).name();

    generations.add(
        new GarbageReply.Generation(
            index.kind(),
            name.name(),
            name.number(),
            0,
            null,
            reasons.isEmpty(),
            reasons.toList()));
    return reasons.isEmpty();
  }

  /** Source rows cannot be recomputed, so they stay while a producer may still rely on them. */
  private static boolean isRecentlyWritten(CatalogEditor editor, int sourceId) {
    long writeMicros = editor.getProgress(sourceId).directWriteMicros();
    return editor.getSource(sourceId).findStagedVersion() != null
        || (writeMicros != SourceProgress.NONE && isWithinWindow(editor, writeMicros));
  }

  private static boolean isWithinWindow(CatalogEditor editor, long timeMicros) {
    return editor.nowMicros - timeMicros < editor.rollbackWindowMicros;
  }
}
