package dev.genlock.registry.catalog.generation;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.genlock.core.definition.FeatureView;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Route;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.StoredManifest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Finds the features that routes read, and keeps the time of each feature's last read. */
public final class FeatureUsage {
  /**
   * A saved time is replaced only by one that is this much later, which bounds the log's growth.
   */
  public static final long SAVED_RESOLUTION_MICROS = 600_000_000;

  private final CatalogEditor editor;

  /** By manifest id and routed generations, which many deployments may share. */
  private final Map<Map.Entry<String, List<Integer>>, Map<Integer, BitSet>> featuresByRoute =
      new HashMap<>();

  public FeatureUsage(CatalogEditor editor) {
    this.editor = editor;
  }

  /** Returns, by view id and then by feature index, the deployments that read it. */
  public Table<Integer, Integer, Set<String>> listReaders() {
    Table<Integer, Integer, Set<String>> readers = HashBasedTable.create();
    for (Deployment deployment : editor.image.deployments.getAll().values()) {
      for (Route route : deployment.routes()) {
        getFeatures(route.manifestId(), route.viewIds())
            .forEach(
                (viewId, features) ->
                    features.stream()
                        .forEach(
                            index ->
                                readers
                                    .row(viewId)
                                    .computeIfAbsent(index, _ -> new TreeSet<>())
                                    .add(deployment.name())));
      }
    }
    return readers;
  }

  /**
   * Returns the rows of {@link CatalogState#featureReads} that {@code uses} advance by {@code
   * minMicros}.
   */
  public Map<Integer, List<Long>> findLaterReads(List<NodeStatus.RouteUse> uses, long minMicros) {
    Map<Integer, List<Long>> rows = new TreeMap<>();
    for (NodeStatus.RouteUse use : uses) {
      if (use.lastReadMicros() == 0 || !editor.manifests.containsKey(use.manifestId())) {
        continue;
      }
      getFeatures(use.manifestId(), listViewIds(use))
          .forEach(
              (viewId, features) ->
                  features.stream()
                      .filter(
                          index ->
                              use.lastReadMicros() - getSavedTimes(viewId).get(index) >= minMicros)
                      .forEach(
                          index -> {
                            List<Long> times =
                                rows.computeIfAbsent(
                                    viewId, _ -> new ArrayList<>(getSavedTimes(viewId)));
                            times.set(index, Math.max(times.get(index), use.lastReadMicros()));
                          }));
    }
    return rows;
  }

  /** Saves {@code rows} of {@link #findLaterReads}, and removes those of retired generations. */
  public static void saveReads(CatalogEditor editor, Map<Integer, List<Long>> rows) {
    rows.forEach(
        (viewId, times) ->
            editor.featureReads = editor.featureReads.plus(viewId, List.copyOf(times)));
    Set<Integer> unretiredIds = Set.copyOf(editor.views.unretiredIds().values());
    editor.featureReads =
        editor.featureReads.minusAll(
            editor.featureReads.keySet().stream()
                .filter(id -> !unretiredIds.contains(id))
                .toList());
  }

  /** Returns the time of each feature of a view generation, or 0 if no read is saved. */
  public List<Long> getSavedTimes(int viewId) {
    List<Long> times = editor.featureReads.get(viewId);
    return times != null
        ? times
        : Collections.nCopies(editor.getFeatureView(viewId).features().size(), 0L);
  }

  /**
   * Returns the view ids of the route in {@code use}. If its manifest has been revoked since, the
   * route is unknown, and the manifest's trained generations are assumed.
   */
  private List<Integer> listViewIds(NodeStatus.RouteUse use) {
    Deployment deployment = editor.image.deployments.find(use.deployment());
    Route route = deployment == null ? null : deployment.findRoute(use.manifestId());
    return route != null
        ? route.viewIds()
        : editor.getManifest(use.manifestId()).views().stream()
            .map(binding -> binding.viewIds().getFirst())
            .toList();
  }

  private Map<Integer, BitSet> getFeatures(String manifestId, List<Integer> viewIds) {
    return featuresByRoute.computeIfAbsent(
        Map.entry(manifestId, viewIds), _ -> findFeatures(manifestId, viewIds));
  }

  /** Returns the indexes of the features that a route reads, by view id. */
  private Map<Integer, BitSet> findFeatures(String manifestId, List<Integer> viewIds) {
    StoredManifest manifest = editor.getManifest(manifestId);
    List<ManifestFeature> features =
        new ArrayList<>(List.of(manifest.features().unpack(ManifestFeature[].class)));
    editor
        .expandRequestViews(manifest)
        .forEach(binding -> features.addAll(binding.listInputFeatures()));
    Map<Integer, BitSet> indexesByViewId = new HashMap<>();
    List<StoredManifest.Binding> bindings = manifest.listBindings();
    for (int position = 0; position < bindings.size(); position++) {
      StoredManifest.Binding binding = bindings.get(position);
      int viewId =
          editor.resolveViewId(
              position < viewIds.size() ? viewIds.get(position) : binding.viewIds().getFirst());
      FeatureView view = editor.getFeatureView(viewId);
      BitSet indexes = indexesByViewId.computeIfAbsent(viewId, _ -> new BitSet());
      features.stream()
          .filter(
              feature ->
                  feature.view().equals(binding.view())
                      && Objects.equals(feature.alias(), binding.alias()))
          .forEach(feature -> indexes.set(view.findFeatureIndex(feature.name())));
    }
    return indexesByViewId;
  }
}
