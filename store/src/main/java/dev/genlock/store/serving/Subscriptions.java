package dev.genlock.store.serving;

import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Route;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.serving.TopologyUpdates.Urgency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Passes the topology and the routes on to clients, so that they never contact the registry.
 *
 * <p>Most changes of topology wait for the client's next request, at the latest its ping. Any
 * number of them then cost one update per ping, and the clients' reactions are spread over that
 * interval. Only {@link Urgency#URGENT} ones are pushed, at a limited rate. See
 * journal/cluster-changes.md.
 */
final class Subscriptions {
  private static final int MAX_ROUTES_PER_CONNECTION = 20_000;
  private static final long MAX_ROUTE_COUNT = Runtime.getRuntime().maxMemory() / 4096;

  /** A task sends updates until it has described this many routes. */
  private static final int ROUTES_PER_TASK = 32;

  /** A view of a route takes about 100 bytes of a message, and the route's key as much as two. */
  private static final int MAX_UPDATE_WEIGHT = 1 << 16;

  private static final int MAX_ROUTES_PER_REQUEST = MAX_UPDATE_WEIGHT / Manifest.MAX_BINDING_COUNT;

  private static final long MIN_PUSH_INTERVAL_NANOS = 100_000_000;

  private final EventLoop loop;
  private final NodeSession session;
  private final Set<ClientConnection> clients = new LinkedHashSet<>();

  /** The clients that have each route open, by deployment. */
  private final Map<String, Map<RouteKey, Set<ClientConnection>>> subscribers =
      new LinkedHashMap<>();

  private final SequencedSet<ClientConnection> outdatedClients = new LinkedHashSet<>();
  private final Map<RouteKey, RouteState> stateCache = new HashMap<>();

  // The changes of topology up to the current image, which clients share.
  private final Map<Long, ClientReply.Update> updatesByFromEpoch = new HashMap<>();
  private final Map<Long, byte[]> framesByFromEpoch = new HashMap<>();

  private ClientTopology topology = ClientTopology.EMPTY;
  private boolean hasUrgentChange;
  private boolean hasPushedRecently;
  private long routeCount;

  Subscriptions(EventLoop loop, NodeSession session) {
    this.loop = loop;
    this.session = session;
  }

  ClientReply.Update subscribe(ClientConnection client) {
    add(client);
    client.subscription.recordUpdate(getTopology());
    client.subscription.routes.replaceAll((key, _) -> getState(client, key));
    return withRoutes(
        getUpdateFrom(ClientTopology.EMPTY), List.copyOf(client.subscription.routes.values()));
  }

  /** Sends the deferred changes of topology, which must precede the reply to any request. */
  void sendOutdatedTopology(ClientConnection client) {
    if (client.subscription.hasOutdatedTopology) {
      sendUpdate(client);
    }
  }

  List<RouteState> openRoutes(ClientConnection client, List<RouteKey> keys) {
    if (client.subscription.routes.size() + keys.size() > MAX_ROUTES_PER_CONNECTION) {
      throw GenlockException.limitExceeded(
          "a client may open at most " + MAX_ROUTES_PER_CONNECTION + " manifests");
    }
    if (routeCount + keys.size() > MAX_ROUTE_COUNT) {
      throw new GenlockException(
          ErrorCode.OVERLOADED,
          "the node's clients may open at most " + MAX_ROUTE_COUNT + " manifests");
    }
    if (keys.size() > MAX_ROUTES_PER_REQUEST) {
      throw GenlockException.limitExceeded(
          "one request may resolve at most " + MAX_ROUTES_PER_REQUEST + " manifests");
    }
    add(client);
    return keys.stream().map(key -> openRoute(client, key)).toList();
  }

  private RouteState openRoute(ClientConnection client, RouteKey key) {
    try {
      if (Math.max(key.deployment().length(), key.manifestId().length()) > Names.MAX_NAME_LENGTH) {
        throw GenlockException.limitExceeded(
            "a deployment name or manifest id exceeds " + Names.MAX_NAME_LENGTH + " characters");
      }
      client.principal.checkRead(key.deployment(), key.manifestId());
    } catch (GenlockException e) {
      return new RouteState(
          key,
          session.getImage().epoch(),
          null,
          0,
          List.of(),
          new RouteState.Refusal(e.getCode(), e.getMessage()));
    }
    RouteState state = getState(client, key);
    if (!client.subscription.closed && client.subscription.routes.put(key, state) == null) {
      routeCount++;
      subscribers
          .computeIfAbsent(key.deployment(), _ -> new LinkedHashMap<>(2))
          .computeIfAbsent(key, _ -> new LinkedHashSet<>(2))
          .add(client);
    }
    return state;
  }

  void releaseRoutes(ClientConnection client, List<RouteKey> keys) {
    for (RouteKey key : keys) {
      if (client.subscription.routes.remove(key) != null) {
        routeCount--;
        removeSubscriber(key, client);
      }
    }
  }

  private void removeSubscriber(RouteKey key, ClientConnection client) {
    var clientsByKey = Objects.requireNonNull(subscribers.get(key.deployment()));
    Set<ClientConnection> routeClients = Objects.requireNonNull(clientsByKey.get(key));
    routeClients.remove(client);
    if (routeClients.isEmpty()) {
      clientsByKey.remove(key);
    }
    if (clientsByKey.isEmpty()) {
      subscribers.remove(key.deployment());
    }
  }

  void remove(ClientConnection client) {
    client.subscription.closed = true;
    clients.remove(client);
    releaseRoutes(client, List.copyOf(client.subscription.routes.keySet()));
  }

  private RouteState getState(ClientConnection client, RouteKey key) {
    return RouteStates.addReplacement(getState(key), client.principal, this::getState);
  }

  RouteState getState(RouteKey key) {
    RouteState state = stateCache.get(key);
    if (state == null) {
      state = RouteStates.describe(session.getImage(), key);
      if (state.routeId() != 0) {
        stateCache.put(key, state);
      }
    }
    return state;
  }

  List<NodeStatus.RouteUse> listRouteUse(
      LastReadTimes lastReadTimes, RegistryMessage.StatusRequest request) {
    Map<String, Deployment> deployments = session.getImage().deployments();
    Set<String> lastReadNames =
        request.lastReadDeployments() == null
            ? deployments.keySet()
            : new LinkedHashSet<>(request.lastReadDeployments());
    Set<String> names = new LinkedHashSet<>(lastReadNames);
    names.addAll(
        request.openDeployments() == null ? subscribers.keySet() : request.openDeployments());
    List<NodeStatus.RouteUse> uses = new ArrayList<>();
    for (String name : names) {
      var clientsByKey = subscribers.getOrDefault(name, Map.of());
      if (clientsByKey.isEmpty() && !lastReadNames.contains(name)) {
        continue;
      }
      Map<String, Long> times = lastReadTimes.listTimes(name);
      Deployment deployment = clientsByKey.isEmpty() ? null : deployments.get(name);
      for (Route route : deployment == null ? List.<Route>of() : deployment.routes()) {
        Set<ClientConnection> routeClients =
            clientsByKey.get(new RouteKey(name, route.manifestId()));
        if (routeClients != null) {
          long lastReadMicros = Objects.requireNonNullElse(times.remove(route.manifestId()), 0L);
          int processCount = 0;
          for (ClientConnection client : routeClients) {
            processCount += client.subscription.countsAsProcess ? 1 : 0;
          }
          uses.add(new NodeStatus.RouteUse(name, route.manifestId(), processCount, lastReadMicros));
        }
      }
      if (lastReadNames.contains(name)) {
        times.forEach((id, micros) -> uses.add(new NodeStatus.RouteUse(name, id, 0, micros)));
      }
    }
    return uses;
  }

  /**
   * Makes the next request of each client with a route of {@code deploymentNames} wait for its
   * update. This must precede the new lease, because a pong confirms the client's routes.
   */
  void markOutdatedRoutes(Set<String> deploymentNames) {
    boolean hasScheduledTask = !outdatedClients.isEmpty();
    for (String name : deploymentNames) {
      for (var route : subscribers.getOrDefault(name, Map.of()).entrySet()) {
        for (ClientConnection client : route.getValue()) {
          client.subscription.outdatedKeys.add(route.getKey());
          client.subscription.hasOutdatedTopology = true;
          outdatedClients.add(client);
        }
      }
    }
    if (!hasScheduledTask && !outdatedClients.isEmpty()) {
      loop.schedule(0, this::updateOutdatedClients);
    }
  }

  /**
   * Follows a new image. Changes of routes are sent in short tasks, so that a mass rollout does not
   * delay commits.
   */
  void publish(ClusterImage previous, List<ImageDelta> deltas) {
    stateCache.clear();
    updatesByFromEpoch.clear();
    framesByFromEpoch.clear();
    Urgency urgency = TopologyUpdates.classifyChange(previous, deltas, session.getImage());
    if (urgency != Urgency.NONE) {
      clients.forEach(client -> client.subscription.hasOutdatedTopology = true);
    }
    if (urgency == Urgency.URGENT) {
      hasUrgentChange = true;
      pushUrgentChange();
    }
  }

  private void pushUrgentChange() {
    if (!hasUrgentChange || hasPushedRecently) {
      return;
    }
    hasUrgentChange = false;
    hasPushedRecently = true;
    clients.forEach(this::sendOutdatedTopology);
    loop.schedule(
        MIN_PUSH_INTERVAL_NANOS,
        () -> {
          hasPushedRecently = false;
          pushUrgentChange();
        });
  }

  private void updateOutdatedClients() {
    for (int count = 0; count < ROUTES_PER_TASK && !outdatedClients.isEmpty(); ) {
      ClientConnection client = outdatedClients.removeFirst();
      count += client.subscription.outdatedKeys.size();
      sendUpdate(client);
    }
    if (!outdatedClients.isEmpty()) {
      loop.schedule(0, this::updateOutdatedClients);
    }
  }

  /** Sends everything that has changed since the client's last update, if anything has. */
  private void sendUpdate(ClientConnection client) {
    sendChanges(client);
    // A read loop may answer pings from here on, after the queued update.
    client.subscription.hasOutdatedTopology = false;
  }

  private void sendChanges(ClientConnection client) {
    Subscription subscription = client.subscription;
    List<RouteState> routes = refreshRoutes(client);
    if (subscription.updateEpoch == 0) {
      return;
    }
    ClientReply.Update update = getUpdateFrom(subscription.sentTopology);
    if (!routes.isEmpty()) {
      client.send(new ClientReply(0, withRoutes(update, routes)));
    } else if (!update.changesTopology()) {
      return;
    } else {
      client.sendFrame(
          framesByFromEpoch.computeIfAbsent(
              update.fromEpoch(), _ -> MessageCodec.encodeFrame(new ClientReply(0, update))));
    }
    subscription.recordUpdate(getTopology());
  }

  private ClientReply.Update getUpdateFrom(ClientTopology sent) {
    return updatesByFromEpoch.computeIfAbsent(
        sent.image().epoch(),
        _ -> TopologyUpdates.createUpdate(session.getClusterId(), sent, getTopology()));
  }

  private ClientTopology getTopology() {
    if (topology.image().epoch() != session.getImage().epoch()) {
      topology = topology.withImage(session.getImage());
    }
    return topology;
  }

  private void add(ClientConnection client) {
    if (!client.subscription.closed) {
      clients.add(client);
    }
  }

  private List<RouteState> refreshRoutes(ClientConnection client) {
    Subscription subscription = client.subscription;
    List<RouteState> changed = new ArrayList<>();
    for (RouteKey key : subscription.outdatedKeys) {
      RouteState sent = subscription.routes.get(key);
      if (sent == null) {
        continue;
      }
      RouteState current = getState(client, key);
      if (current.routeId() != sent.routeId()
          || !Objects.equals(current.activeManifestId(), sent.activeManifestId())
          || !Objects.equals(current.activeModel(), sent.activeModel())
          || !Objects.equals(current.watch(), sent.watch())
          || current.logFraction() != sent.logFraction()
          || !Objects.equals(current.refusal(), sent.refusal())) {
        subscription.routes.put(key, current);
        changed.add(current);
      }
    }
    subscription.outdatedKeys.clear();
    return changed;
  }

  private static ClientReply.Update withRoutes(
      ClientReply.Update topology, List<RouteState> routes) {
    boolean fits = routes.stream().mapToLong(RouteStates::computeWeight).sum() <= MAX_UPDATE_WEIGHT;
    return topology.with().routes(fits ? routes : List.of()).routesOmitted(!fits).build();
  }
}
