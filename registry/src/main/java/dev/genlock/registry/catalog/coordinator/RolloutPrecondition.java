package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Route;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.catalog.rollout.RoutePlan;
import dev.genlock.registry.catalog.rollout.RoutePlanner;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.RouteHistory;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The routes at the arrival of a rollout. However long it waits, it must not undo a promotion,
 * rollback or revocation of its deployments that was acknowledged meanwhile. Thread-safe.
 */
final class RolloutPrecondition {
  private final AdminRequest.Rollout request;
  private final CatalogEditor arrivalState;

  /** For each planned deployment, the manifest that the rollout serves there, or "". */
  private final Map<String, String> manifestIdsByDeployment = new ConcurrentHashMap<>();

  /** Decoding the manifests for their masks is most of the work of a large plan. */
  private final Map<Map.Entry<String, List<Integer>>, List<BitSet>> featureMasks =
      new ConcurrentHashMap<>();

  RolloutPrecondition(AdminRequest.Rollout request, CatalogEditor arrivalState) {
    this.request = request;
    this.arrivalState = arrivalState;
  }

  CatalogEditor getArrivalState() {
    return arrivalState;
  }

  /**
   * Makes {@code editor} use the feature masks that earlier plans of this rollout have computed.
   */
  void shareFeatureMasks(CatalogEditor editor) {
    editor.featureMasks = featureMasks;
  }

  /** Plans the rollout on {@code editor}, and extends the precondition to its deployments. */
  RoutePlan createPlan(CatalogEditor editor) {
    shareFeatureMasks(editor);
    RoutePlan plan = RoutePlanner.createPlan(editor, request);
    // A revocation means the same after any other change.
    if (!(request instanceof AdminRequest.RevokeManifest)) {
      for (Deployment deployment : plan.getDeployments()) {
        String manifestId =
            request instanceof AdminRequest.Admit admit
                ? admit.deployments().get(deployment.name())
                : deployment.activeManifestId();
        manifestIdsByDeployment.put(deployment.name(), Objects.requireNonNullElse(manifestId, ""));
      }
    }
    return plan;
  }

  /** Throws CONFLICT if {@code editor} has a change that the rollout would undo. */
  void checkState(CatalogEditor editor) {
    manifestIdsByDeployment.forEach(
        (name, manifestId) -> {
          if (isOvertaken(editor, name)) {
            throw createConflict("deployment %s was promoted or rolled back".formatted(name), name);
          } else if (isAdmitted(arrivalState, name, manifestId)
              && !isAdmitted(editor, name, manifestId)) {
            throw createConflict(
                "manifest %s was revoked in deployment %s".formatted(manifestId, name), name);
          }
        });
  }

  /** Returns whether the deployment has a change since the arrival that this one would replace. */
  private boolean isOvertaken(CatalogEditor editor, String name) {
    Deployment before = arrivalState.image.deployments.find(name);
    Deployment current = editor.image.deployments.find(name);
    RouteHistory earlier = arrivalState.getRouteHistory(name);
    RouteHistory history = editor.getRouteHistory(name);
    if (before != null && current == null) {
      return true;
    } else if (request instanceof AdminRequest.Admit || earlier.equals(history)) {
      return false;
    } else if (before == null
        || current == null
        || (!earlier.steps().isEmpty() && !history.steps().contains(earlier.steps().getLast()))) {
      return true;
    }
    return switch (request) {
      case AdminRequest.PromoteView promotion ->
          before.routes().stream()
              .anyMatch(route -> hasMovedView(editor, route, current, promotion.view()));
      case AdminRequest.PromoteDeployments _ ->
          !Objects.equals(before.activeManifestId(), current.activeManifestId())
              || !Objects.equals(before.activeModel(), current.activeModel());
      default -> true;
    };
  }

  private static boolean hasMovedView(
      CatalogEditor editor, Route earlierRoute, Deployment current, String view) {
    Route route = current.findRoute(earlierRoute.manifestId());
    return route != null
        && route.viewIds().stream()
            .filter(id -> !earlierRoute.viewIds().contains(id))
            .anyMatch(id -> editor.views.get(id).name().name().equals(view));
  }

  private static boolean isAdmitted(CatalogEditor editor, String name, String manifestId) {
    Deployment deployment = editor.image.deployments.find(name);
    return deployment != null && deployment.findRoute(manifestId) != null;
  }

  private static GenlockException createConflict(String change, String deployment) {
    return new GenlockException(
        ErrorCode.CONFLICT,
        "%s while this command waited; see 'genlock history %s'".formatted(change, deployment));
  }
}
