package dev.genlock.registry.catalog.generation;

import com.google.common.collect.MapMaker;
import dev.genlock.core.image.Deployment;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.StoredManifest;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the views that a deployment reads, without visiting its routes for each request. */
final class AdmittedViews {
  /**
   * It has weak identity keys. An entry never becomes stale, because a deployment is immutable and
   * a manifest's id is a hash of its content.
   */
  private static final Map<Deployment, Set<String>> NAMES_BY_DEPLOYMENT =
      new MapMaker().weakKeys().makeMap();

  private AdmittedViews() {}

  /** Returns the names of the views and request views of all admitted manifests. */
  static Set<String> getViewNames(CatalogEditor editor, Deployment deployment) {
    return NAMES_BY_DEPLOYMENT.computeIfAbsent(
        deployment,
        _ ->
            deployment.routes().stream()
                .flatMap(route -> editor.getManifest(route.manifestId()).listBindings().stream())
                .map(StoredManifest.Binding::view)
                .collect(Collectors.toUnmodifiableSet()));
  }
}
