package dev.genlock.registry.catalog.rollout;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.genlock.core.definition.Names;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Route;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Changes the routes of an immutable {@link Deployment}. */
final class Routes {
  private Routes() {}

  /**
   * Adds or replaces the route of a manifest. A retired generation whose definition was applied
   * again is replaced by the new one, which has the same fingerprint.
   */
  static Deployment putRoute(
      CatalogEditor editor, Deployment deployment, String manifestId, List<Integer> viewIds) {
    List<Integer> resolvedIds = new ArrayList<>(viewIds.size());
    for (int viewId : viewIds) {
      resolvedIds.add(editor.resolveViewId(viewId));
    }
    Route existing = deployment.findRoute(manifestId);
    if (existing != null && existing.viewIds().equals(resolvedIds)) {
      return deployment;
    }
    Route route =
        RouteFeatures.limitRoute(editor, Route.create(deployment.name(), manifestId, resolvedIds));
    List<Route> routes = new ArrayList<>(deployment.routes());
    int index = routes.indexOf(existing);
    if (index < 0) {
      routes.add(route);
    } else {
      routes.set(index, route);
    }
    return deployment.withRoutes(List.copyOf(routes));
  }

  /** Returns the source generations that the maintained views of the active route read. */
  static Set<Integer> listActiveSourceIds(CatalogEditor editor, Deployment deployment) {
    Route route = deployment.findActiveRoute();
    Set<Integer> ids = new HashSet<>();
    for (int viewId : route == null ? List.<Integer>of() : route.viewIds()) {
      if (editor.getViewState(viewId) == GenerationState.READY) {
        ids.add(editor.views.get(viewId).sourceId());
      }
    }
    return ids;
  }

  /**
   * Like {@link #listActiveSourceIds}, without the sources of which it reads several generations.
   */
  static Set<Integer> listSoleSourceIds(CatalogEditor editor, Deployment deployment) {
    Set<Integer> ids = listActiveSourceIds(editor, deployment);
    SetMultimap<String, Integer> numbersByName = HashMultimap.create();
    ids.forEach(id -> numbersByName.put(getWholeName(editor, id), editor.getSource(id).number()));
    ids.removeIf(id -> numbersByName.get(getWholeName(editor, id)).size() > 1);
    return ids;
  }

  private static String getWholeName(CatalogEditor editor, int sourceId) {
    return Names.removeGroupingSuffix(editor.getSource(sourceId).definition().name());
  }

  static Deployment removeRoute(Deployment deployment, String manifestId) {
    Deployment remaining =
        deployment.withRoutes(
            deployment.routes().stream()
                .filter(route -> !route.manifestId().equals(manifestId))
                .toList());
    return manifestId.equals(deployment.activeManifestId())
        ? remaining.withActive(null, null)
        : remaining;
  }
}
