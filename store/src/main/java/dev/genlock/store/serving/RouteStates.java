package dev.genlock.store.serving;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Describes routes to clients, with the reason when one cannot be read. */
final class RouteStates {
  private RouteStates() {}

  /** Adds the active route to a state that is not admitted, so that its callers switch at once. */
  static RouteState addReplacement(
      RouteState state, Principal principal, Function<RouteKey, RouteState> getState) {
    String deployment = state.key().deployment();
    String activeId = state.activeManifestId();
    if (state.routeId() != 0
        || activeId == null
        || !principal.mayRead(Principal.RouteRoles.of(deployment, activeId))) {
      return state;
    }
    RouteState active = getState.apply(new RouteKey(deployment, activeId));
    return active.refusal() == null ? state.withReplacement(active) : state;
  }

  /** Returns the size of {@code state} in a message, in units of about 100 bytes. */
  static long computeWeight(RouteState state) {
    RouteState replacement = state.replacement();
    return 2 + state.views().size() + (replacement == null ? 0 : computeWeight(replacement));
  }

  static RouteState describe(ClusterImage image, RouteKey key) {
    Deployment deployment = image.deployments().get(key.deployment());
    String activeModel = deployment == null ? null : deployment.activeModel();
    Route route = deployment == null ? null : deployment.findRoute(key.manifestId());
    String activeManifestId = deployment == null ? null : deployment.activeManifestId();
    if (route == null) {
      String message =
          (deployment == null
                  ? "deployment %s does not exist; promote manifest %s to create it"
                  : "deployment %s does not admit manifest %s: it was never admitted or promoted, or it was revoked")
              .formatted(
                  GenlockException.formatValue(key.deployment()),
                  GenlockException.formatValue(key.manifestId()));
      return new RouteState(
              key,
              image.epoch(),
              activeManifestId,
              0,
              List.of(),
              new RouteState.Refusal(ErrorCode.MANIFEST_NOT_ADMITTED, message))
          .withActiveModel(activeModel);
    }
    List<RouteState.View> views = new ArrayList<>();
    RouteState.Refusal refusal = null;
    for (int viewId : route.viewIds()) {
      ViewGeneration view = image.views().get(viewId);
      if (view == null) {
        return new RouteState(
                key,
                image.epoch(),
                activeManifestId,
                0,
                List.of(),
                new RouteState.Refusal(
                    ErrorCode.GENERATION_NOT_MAINTAINED,
                    "a generation of manifest " + key.manifestId() + " is retired"))
            .withActiveModel(activeModel);
      }
      views.add(
          new RouteState.View(
              view.number(), view.fingerprint(), view.keyspaceId(), view.sourceId()));
      if (refusal == null && view.state() != GenerationState.READY) {
        refusal =
            new RouteState.Refusal(
                view.state().isMaintained()
                    ? ErrorCode.GENERATION_NOT_READY
                    : ErrorCode.GENERATION_NOT_MAINTAINED,
                new GenerationName(view.definition().name(), view.number())
                    + " is "
                    + view.state());
      }
    }
    return new RouteState(
        key,
        image.epoch(),
        activeManifestId,
        route.id(),
        views,
        route.requestViewNumbers(),
        refusal,
        null,
        activeModel,
        findWatch(deployment, key.manifestId()),
        Objects.requireNonNull(deployment).logFraction());
  }

  /** Returns null unless the values that are read under {@code manifestId} are being counted. */
  static RouteState.@Nullable Watch findWatch(@Nullable Deployment deployment, String manifestId) {
    PromotionWatch watch = deployment == null ? null : deployment.watch();
    return watch != null && watch.countsManifest(manifestId)
        ? new RouteState.Watch(watch.epoch(), watch.endMicros())
        : null;
  }
}
