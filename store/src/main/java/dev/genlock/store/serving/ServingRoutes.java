package dev.genlock.store.serving;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable open-addressing map from route id to route. A change copies two arrays and visits no
 * other route. A removed route keeps its slot until the next rehash.
 */
final class ServingRoutes {
  static final ServingRoutes EMPTY = new ServingRoutes(new long[1], new ServingRoute[1], 0);

  /** No route has this id. */
  private static final long FREE_SLOT = 0;

  private final long[] routeIds;
  private final @Nullable ServingRoute[] routes;
  private int usedSlotCount;

  private ServingRoutes(long[] routeIds, @Nullable ServingRoute[] routes, int usedSlotCount) {
    this.routeIds = routeIds;
    this.routes = routes;
    this.usedSlotCount = usedSlotCount;
  }

  @Nullable ServingRoute findRoute(long routeId) {
    return routes[findSlot(routeId)];
  }

  /** Returns a copy with {@code changes}, in which null removes a route. */
  ServingRoutes withChanges(Map<Long, ? extends @Nullable ServingRoute> changes) {
    ServingRoutes next =
        2 * (usedSlotCount + changes.size()) < routeIds.length
            ? new ServingRoutes(routeIds.clone(), routes.clone(), usedSlotCount)
            : rehashRoutes(changes.size());
    changes.forEach(next::putRoute);
    return next;
  }

  private ServingRoutes rehashRoutes(int addedCount) {
    int routeCount = addedCount;
    for (ServingRoute route : routes) {
      routeCount += route == null ? 0 : 1;
    }
    int capacity = Integer.highestOneBit(6 * routeCount + 1);
    ServingRoutes next = new ServingRoutes(new long[capacity], new ServingRoute[capacity], 0);
    for (int slot = 0; slot < routes.length; slot++) {
      if (routes[slot] != null) {
        next.putRoute(routeIds[slot], routes[slot]);
      }
    }
    return next;
  }

  private void putRoute(long routeId, @Nullable ServingRoute route) {
    int slot = findSlot(routeId);
    usedSlotCount += routeIds[slot] == FREE_SLOT ? 1 : 0;
    routeIds[slot] = routeId;
    routes[slot] = route;
  }

  private int findSlot(long routeId) {
    int mask = routeIds.length - 1;
    // The multiplication spreads the consecutive ids of view generations.
    int slot = (int) ((routeId * 0x9E3779B97F4A7C15L) >>> 32) & mask;
    while (routeIds[slot] != routeId && routeIds[slot] != FREE_SLOT) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
