package dev.genlock.store.serving;

import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** What one client connection has asked to be told about. Owned by the node loop. */
final class Subscription {
  /** The last state sent for each open route. */
  final Map<RouteKey, RouteState> routes = new LinkedHashMap<>();

  /** The routes that may have changed since the last update. */
  final Set<RouteKey> outdatedKeys = new LinkedHashSet<>();

  /**
   * The epoch of the last update sent, or 0 if the client has not subscribed. Read loops read it.
   */
  volatile long updateEpoch;

  /**
   * Whether a change of topology or routes awaits the client's next request. Read loops read it.
   */
  volatile boolean hasOutdatedTopology;

  /** The topology of {@link #updateEpoch}. */
  ClientTopology sentTopology = ClientTopology.EMPTY;

  boolean countsAsProcess = true;
  boolean closed;

  void recordUpdate(ClientTopology topology) {
    sentTopology = topology;
    updateEpoch = topology.image().epoch();
  }
}
