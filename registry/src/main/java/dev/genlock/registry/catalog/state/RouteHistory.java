package dev.genlock.registry.catalog.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.image.Route;
import dev.genlock.core.record.Copyable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The promotions of one deployment that a rollback can still undo, the oldest first.
 *
 * @param forgottenEpoch the newest promotion that was dropped to bound the history, or 0
 */
public record RouteHistory(String deployment, List<Step> steps, long forgottenEpoch) {
  public static final int MAX_STEP_COUNT = 32;

  /**
   * What the promotion at {@code epoch} replaced.
   *
   * @param activeRoute the route of the manifest that was active, or null if there was none
   * @param otherRoutes the earlier routes of the other admitted manifests that it moved
   * @param abandoned true if a rollback has left {@code activeRoute} since
   * @param abandonedManifestIds those of {@code otherRoutes} that a rollback has left since. Null
   *     if there are none.
   * @param activeModel the model version that was active, or null
   */
  @Copyable
  public record Step(
      long epoch,
      long timeMicros,
      @Nullable Route activeRoute,
      List<Route> otherRoutes,
      boolean abandoned,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> abandonedManifestIds,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String activeModel)
      implements RouteHistoryStepBuilder.With {
    /** Returns whether a rollback has left {@code otherRoute}. */
    public boolean isAbandoned(Route otherRoute) {
      return abandonedManifestIds != null && abandonedManifestIds.contains(otherRoute.manifestId());
    }
  }

  /** Returns the routes that a rollback can restore. */
  public List<Route> listRoutes() {
    return steps.stream()
        .flatMap(
            step ->
                Stream.concat(Stream.ofNullable(step.activeRoute()), step.otherRoutes().stream()))
        .toList();
  }

  public RouteHistory withStep(Step step) {
    List<Step> newSteps = new ArrayList<>(steps);
    newSteps.add(step);
    long newForgottenEpoch =
        newSteps.size() > MAX_STEP_COUNT ? newSteps.removeFirst().epoch() : forgottenEpoch;
    return new RouteHistory(deployment, List.copyOf(newSteps), newForgottenEpoch);
  }

  /**
   * Keeps the first {@code stepCount} steps, and marks those that lead to an abandoned route or
   * model.
   */
  public RouteHistory truncate(
      int stepCount, Predicate<Route> isAbandoned, Predicate<Step> isModelAbandoned) {
    List<Step> newSteps = new ArrayList<>();
    for (Step step : steps.subList(0, stepCount)) {
      Route route = step.activeRoute();
      List<String> abandonedIds =
          step.otherRoutes().stream()
              .filter(other -> step.isAbandoned(other) || isAbandoned.test(other))
              .map(Route::manifestId)
              .toList();
      newSteps.add(
          step.with()
              .activeRoute(route)
              .abandoned(
                  step.abandoned()
                      || (route != null && isAbandoned.test(route))
                      || isModelAbandoned.test(step))
              .abandonedManifestIds(abandonedIds.isEmpty() ? null : abandonedIds)
              .build());
    }
    return new RouteHistory(deployment, List.copyOf(newSteps), forgottenEpoch);
  }
}
