package dev.genlock.store.serving;

import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import java.util.LinkedHashMap;
import java.util.Map;

/** What one client connection has asked to be told about. Owned by the protocol loop. */
final class Subscription {
  /** The last state sent for each open route. */
  final Map<RouteKey, RouteState> routes = new LinkedHashMap<>();

  /** The epoch of the last update sent, or 0 if the client has not subscribed. */
  long updateEpoch;

  boolean closed;
}
