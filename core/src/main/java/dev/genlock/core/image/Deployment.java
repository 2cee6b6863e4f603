package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.record.Copyable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The admitted manifests of one deployment.
 *
 * @param activeManifestId null until the first promotion
 * @param activeModel the model version that was promoted with the active manifest, or null
 * @param watch null unless the last promotion was watched, and no caller has rolled back since
 * @param logFraction the share of its reads that clients log
 */
@Copyable
public record Deployment(
    String name,
    @Nullable String activeManifestId,
    List<Route> routes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String activeModel,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PromotionWatch watch,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) double logFraction)
    implements DeploymentBuilder.With {
  public Deployment(String name, @Nullable String activeManifestId, List<Route> routes) {
    this(name, activeManifestId, routes, null, null, 0);
  }

  public Deployment withActive(@Nullable String manifestId, @Nullable String model) {
    return with().activeManifestId(manifestId).activeModel(model).build();
  }

  /** Returns the watch if it may still roll the deployment back, and otherwise null. */
  public @Nullable PromotionWatch findActiveWatch() {
    return watch != null && watch.state().isActive() ? watch : null;
  }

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
