package dev.genlock.registry.catalog.rollout;

import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.StoredManifest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Limits routes to the features of their manifests, which store nodes do not know otherwise. */
public final class RouteFeatures {
  private RouteFeatures() {}

  static Route limitRoute(CatalogEditor editor, Route route) {

    List<Integer> requestViewNumbers =
        editor.listRequestViewIds(route).stream()
            .map(id -> editor.views.get(id).name().number())
            .toList();
    return route
        .withRequestViewNumbers(requestViewNumbers)
        .withFeatures(
            editor.featureMasks.computeIfAbsent(
                Map.entry(route.manifestId(), route.viewIds()), _ -> computeMasks(editor, route)));
  }

  /** Returns the indexes of the features that {@code route} reads of {@code view}, by any alias. */
  static BitSet selectFeatures(Route route, ViewGeneration view) {
    List<BitSet> masks = Objects.requireNonNull(route.decodeFeatures());
    BitSet features = new BitSet();
    for (int index = 0; index < masks.size(); index++) {
      if (route.viewIds().get(index) == view.id()) {
        features.or(masks.get(index));
      }
    }
    return features;
  }

  /** Returns {@code view} with only {@code features}, or unchanged if that is empty. */
  static ViewDefinition limitView(ViewDefinition view, BitSet features) {
    return features.isEmpty()
        ? view
        : view.withFeatures(features.stream().mapToObj(view.features()::get).toList());
  }

  private static List<BitSet> computeMasks(CatalogEditor editor, Route route) {
    StoredManifest manifest = editor.getManifest(route.manifestId());
    Set<ManifestFeature> selected =
        new HashSet<>(List.of(manifest.features().unpack(ManifestFeature[].class)));
    editor
        .expandRequestViews(manifest)
        .forEach(binding -> selected.addAll(binding.listInputFeatures()));
    List<BitSet> masks = new ArrayList<>();
    for (StoredManifest.Binding binding : manifest.views()) {
      List<FeatureDefinition> features =
          editor.getViewDefinition(route.viewIds().get(masks.size())).features();
      BitSet mask = new BitSet();
      for (int index = 0; index < features.size(); index++) {
        mask.set(
            index,
            selected.contains(
                new ManifestFeature(binding.alias(), binding.view(), features.get(index).name())));
      }
      masks.add(mask);
    }
    return masks;
  }
}
