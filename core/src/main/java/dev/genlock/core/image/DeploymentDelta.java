package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;

/**
 * The changes to the deployments. Its size does not depend on the routes that stay admitted.
 *
 * @param updated whole deployments, which are the new ones
 * @param edits the changes to the others
 */
public record DeploymentDelta(
    List<Deployment> updated,
    List<String> removed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Edit> edits) {
  public static final DeploymentDelta EMPTY = new DeploymentDelta(List.of(), List.of(), List.of());

  /** The change to the routes of a deployment, and the new values of its other components. */
  public record Edit(
      String name,
      @Nullable String activeManifestId,
      RouteChanges routes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String activeModel,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PromotionWatch watch,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) double logFraction) {}

  /** The stored form of a whole image has no {@code edits}. */
  public DeploymentDelta {
    edits = Objects.requireNonNullElse(edits, List.of());
  }

  /** Adds the names of the added, changed and removed deployments to {@code names}. */
  public void addNamesTo(Collection<String> names) {
    updated.forEach(deployment -> names.add(deployment.name()));
    edits.forEach(edit -> names.add(edit.name));
    names.addAll(removed);
  }

  /** Encodes {@code changes}, which replace whole deployments of {@code older}. */
  static DeploymentDelta create(
      Map<String, Deployment> older, TableDelta<String, Deployment> changes) {
    List<Deployment> added = new ArrayList<>();
    List<Edit> edits = new ArrayList<>();
    for (Deployment after : changes.updated()) {
      Deployment before = older.get(after.name());
      if (before == null) {
        added.add(after);
      } else {
        edits.add(
            new Edit(
                after.name(),
                after.activeManifestId(),
                RouteChanges.between(before, after),
                after.activeModel(),
                after.watch(),
                after.logFraction()));
      }
    }
    return new DeploymentDelta(added, changes.removed(), edits);
  }

  PSortedMap<String, Deployment> applyTo(PSortedMap<String, Deployment> older) {
    PSortedMap<String, Deployment> result =
        new TableDelta<>(updated, removed).applyTo(older, Deployment::name);
    for (Edit edit : edits) {
      Deployment before = Objects.requireNonNull(older.get(edit.name));
      List<Route> routes = edit.routes.applyTo(before.routes());
      result =
          result.plus(
              before.name(),
              new Deployment(
                  before.name(),
                  edit.activeManifestId,
                  routes,
                  edit.activeModel,
                  edit.watch,
                  edit.logFraction));
    }
    return result;
  }
}
