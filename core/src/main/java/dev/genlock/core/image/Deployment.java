package dev.genlock.core.image;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The admitted manifests of one deployment.
 *
 * @param activeManifestId null until the first promotion
 */
public record Deployment(String name, @Nullable String activeManifestId, List<Route> routes) {
  public @Nullable Route findRoute(String manifestId) {
    for (Route route : routes) {
      if (route.manifestId().equals(manifestId)) {
        return route;
      }
    }
    return null;
  }

  public @Nullable Route findActiveRoute() {
    return activeManifestId == null ? null : findRoute(activeManifestId);
  }
}
