package dev.genlock.client.read;

import dev.genlock.client.topology.RouteEntry;
import dev.genlock.client.topology.Topology;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.serving.RouteState;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The features and the route of one reader, and the {@link RoutePlan} that combines them. */
public final class RouteBinding {
  public final RouteEntry route;
  public final ReadPlan plan;

  /** The binding that holds the route: this one, unless it came from {@link #select}. */
  private final RouteBinding owner;

  private volatile boolean closed;

  // Loop only.
  @Nullable ReadRecorder recorder;
  private @Nullable RouteState boundState;
  private @Nullable RoutePlan boundPlan;
  private @Nullable GenlockException refusalError;

  public RouteBinding(RouteEntry route, ReadPlan plan) {
    this(route, plan, null);
  }

  private RouteBinding(RouteEntry route, ReadPlan plan, @Nullable RouteBinding owner) {
    this.route = route;
    this.plan = plan;
    this.owner = owner == null ? this : owner;
  }

  public RouteBinding select(
      List<String> features, @Nullable Function<GenerationName, @Nullable String> findFingerprint) {
    return new RouteBinding(route, plan.select(features, findFingerprint), owner);
  }

  /** Returns the plan for {@code state}, or throws why it cannot be read. Loop only. */
  @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost more than a read.
  public RoutePlan bindRoute(RouteState state, Topology topology) {
    if (boundPlan != null && state == boundState) {
      return boundPlan;
    }
    if (boundPlan == null || state.refusal() != null || state.routeId() != boundPlan.routeId) {
      boundPlan = new RoutePlan(plan, state, topology);
    }
    boundState = state;
    return boundPlan;
  }

  /** Returns the error of a route whose state has a refusal. Loop only. */
  GenlockException getRefusalError() {
    RouteState.Refusal refusal = Objects.requireNonNull(route.state.refusal());
    if (refusalError == null || !refusalError.getMessage().equals(refusal.message())) {
      refusalError = new GenlockException(refusal.code(), refusal.message());
    }
    return refusalError;
  }

  public boolean isClosed() {
    return owner.closed;
  }

  public void markClosed() {
    closed = true;
  }
}
