package dev.genlock.registry.catalog.rollout;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Route;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.RouteHistory;
import dev.genlock.registry.catalog.state.RouteHistory.Step;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Undoes the promotions of one deployment, the newest first, on a private copy. */
final class RollbackPlanner {
  private final CatalogEditor editor;
  private final Deployment initial;
  private final RouteHistory history;
  private final List<Route> leftRoutes = new ArrayList<>();
  private final List<Route> leftInactiveRoutes = new ArrayList<>();
  private final List<Model> leftModels = new ArrayList<>();
  private final Set<Integer> rememberedViewIds = new HashSet<>();
  private Deployment admitted;
  private @Nullable Route activeRoute;
  private @Nullable String activeModel;
  private int stepCount;

  /** A model version, or null, with the route that it was active on. */
  private record Model(@Nullable Route route, @Nullable String version) {}

  RollbackPlanner(CatalogEditor editor, Deployment deployment) {
    this.editor = editor;
    initial = deployment;
    history = editor.getRouteHistory(deployment.name());
    admitted = deployment;
    activeRoute = deployment.findActiveRoute();
    activeModel = deployment.activeModel();
    stepCount = history.steps().size();
  }

  /** Goes back to the newest routes that differ and were not abandoned; false if there are none. */
  boolean rollBackToPreviousRoute() {
    while (stepCount > 0) {
      Step step = undoStep(true);
      if (!step.abandoned() && !hasLostActiveRoute() && !getDeployment(false).equals(initial)) {
        keepRouteOfLeftManifest();
        return true;
      }
    }
    return false;
  }

  /** Returns whether a manifest that was active before a promotion is no longer admitted. */
  boolean remembersRevokedManifest() {
    for (Step step : history.steps()) {
      Route route = step.activeRoute();
      if (route != null && initial.findRoute(route.manifestId()) == null) {
        return true;
      }
    }
    return false;
  }

  void undoPromotion(long epoch) {
    if (history.steps().stream().noneMatch(step -> step.epoch() == epoch)) {
      throw createConflict("has no promotion at epoch " + epoch + " to undo");
    }
    long lastEpoch = history.steps().getLast().epoch();
    if (lastEpoch != epoch) {
      throw createConflict(
          "was promoted again at epoch %d; undo that first, or roll back to epoch %d"
              .formatted(lastEpoch, epoch - 1));
    }
    rollBackToEpoch(epoch - 1);
  }

  /** Undoes every promotion after {@code epoch}. */
  void rollBackToEpoch(long epoch) {
    if (epoch < history.forgottenEpoch()) {
      throw createConflict(
          "remembers only its last %d promotions, back to epoch %d"
              .formatted(RouteHistory.MAX_STEP_COUNT, history.forgottenEpoch()));
    }
    while (stepCount > 0 && history.steps().get(stepCount - 1).epoch() > epoch) {
      undoStep(false);
    }
    if (hasLostActiveRoute()) {
      throw createConflict("had no active manifest at epoch " + epoch);
    }
  }

  void rollBackToManifest(String manifestId) {
    while (activeRoute == null || !activeRoute.manifestId().equals(manifestId)) {
      if (stepCount == 0) {
        throw createConflict(
            "has no earlier route with manifest " + manifestId + "; promote it instead");
      }
      undoStep(false);
    }
  }

  /** Returns the view generations that the undone steps name, which may have been retired. */
  Set<Integer> getRememberedViewIds() {
    return rememberedViewIds;
  }

  /** Returns when the routes that were reached stopped being served. */
  long getReplacedMicros() {
    return history.steps().get(stepCount).timeMicros();
  }

  /** Returns the rewound deployment. Its active manifest is admitted again if it was revoked. */
  Deployment getDeployment(boolean revokeAbandoned) {
    Deployment result = admitted;
    String activeId = null;
    if (activeRoute != null) {
      activeId = activeRoute.manifestId();
      result = Routes.putRoute(editor, result, activeId, activeRoute.viewIds());
    }
    for (Route left : leftRoutes) {
      if (revokeAbandoned && !left.manifestId().equals(activeId)) {
        result = Routes.removeRoute(result, left.manifestId());
      }
    }
    return result.withActive(activeId, activeModel);
  }

  RouteHistory getHistory() {

    List<Route> abandoned = new ArrayList<>(leftRoutes);
    abandoned.removeIf(route -> isEquivalent(route, activeRoute));

    Deployment result = getDeployment(false);
    leftInactiveRoutes.stream()
        .filter(route -> !isEquivalent(route, result.findRoute(route.manifestId())))
        .forEach(abandoned::add);
    Map<String, List<Route>> abandonedByManifest =
        abandoned.stream().collect(Collectors.groupingBy(Route::manifestId));
    return history.truncate(
        stepCount,
        route ->
            abandonedByManifest.getOrDefault(route.manifestId(), List.of()).stream()
                .anyMatch(left -> isEquivalent(left, route)),
        this::hasLeftModel);
  }

  /** Returns whether {@code step} leads to a model that this rollback leaves on the same route. */
  private boolean hasLeftModel(Step step) {
    Route route = step.activeRoute();
    String version = step.activeModel();
    return route != null
        && !Objects.equals(version, activeModel)
        && leftModels.stream()
            .anyMatch(
                left -> Objects.equals(version, left.version) && isEquivalent(route, left.route));
  }

  private Step undoStep(boolean skipAbandoned) {
    Step step = history.steps().get(--stepCount);
    if (activeRoute != null) {
      leftRoutes.add(activeRoute);
    }
    leftModels.add(new Model(activeRoute, activeModel));
    activeRoute = step.activeRoute();
    activeModel = step.activeModel();
    step.otherRoutes().forEach(route -> rememberedViewIds.addAll(route.viewIds()));
    if (activeRoute != null) {
      rememberedViewIds.addAll(activeRoute.viewIds());
    }
    for (Route route : step.otherRoutes()) {
      Route current = admitted.findRoute(route.manifestId());
      if (current != null && !(skipAbandoned && step.isAbandoned(route))) {
        leftInactiveRoutes.add(current);
        restoreIfAdmitted(route);
      }
    }
    if (activeRoute != null && !step.abandoned()) {
      restoreIfAdmitted(activeRoute);
    }
    return step;
  }

  /** Skipped steps must not move the manifest being left, or its past could block the rollback. */
  private void keepRouteOfLeftManifest() {
    Route left = initial.findActiveRoute();
    if (left != null
        && activeRoute != null
        && !left.manifestId().equals(activeRoute.manifestId())) {
      admitted =
          admitted.withRoutes(
              admitted.routes().stream()
                  .map(route -> route.manifestId().equals(left.manifestId()) ? left : route)
                  .toList());
    }
  }

  private void restoreIfAdmitted(Route route) {
    if (admitted.findRoute(route.manifestId()) != null) {
      admitted = Routes.putRoute(editor, admitted, route.manifestId(), route.viewIds());
    }
  }

  /** Compares by fingerprint, because a retired definition may have been applied again. */
  private boolean isEquivalent(Route route, @Nullable Route other) {
    return other != null
        && route.manifestId().equals(other.manifestId())
        && listFingerprints(route).equals(listFingerprints(other));
  }

  private List<String> listFingerprints(Route route) {
    return route.viewIds().stream().map(id -> editor.views.get(id).fingerprint()).toList();
  }

  private boolean hasLostActiveRoute() {
    return activeRoute == null && initial.activeManifestId() != null;
  }

  private GenlockException createConflict(String problem) {
    return new GenlockException(ErrorCode.CONFLICT, "deployment " + initial.name() + " " + problem);
  }
}
