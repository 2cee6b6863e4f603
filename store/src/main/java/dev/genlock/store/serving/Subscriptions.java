package dev.genlock.store.serving;

import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.TableDelta;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import dev.genlock.protocol.serving.ShardLocation;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.MessageCodec;
import dev.genlock.store.lease.RegistrySession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes the topology and the routes on to clients, so that they never contact the registry. */
final class Subscriptions {
  private static final int MAX_ROUTES_PER_CONNECTION = 20_000;
  private static final long MAX_ROUTE_COUNT = Runtime.getRuntime().maxMemory() / 4096;

  /** A task sends updates until it has described this many routes. */
  private static final int ROUTES_PER_TASK = 32;

  private final EventLoop loop;
  private final RegistrySession session;
  private final Set<ClientConnection> clients = new LinkedHashSet<>();

  /** The clients that have each route open, by deployment. */
  private final Map<String, Map<RouteKey, Set<ClientConnection>>> subscribers =
      new LinkedHashMap<>();

  private final SequencedSet<ClientConnection> outdatedClients = new LinkedHashSet<>();
  private final Map<RouteKey, RouteState> stateCache = new HashMap<>();
  private ClientReply.@Nullable Update wholeTopology;
  private long routeCount;

  Subscriptions(EventLoop loop, RegistrySession session) {
    this.loop = loop;
    this.session = session;
  }

  ClientReply.Update subscribe(ClientConnection client) {
    if (wholeTopology == null) {
      wholeTopology =
          createUpdate(
              ClusterImage.EMPTY, List.of(session.getImage().computeDeltaFrom(ClusterImage.EMPTY)));
    }
    add(client);
    client.subscription.updateEpoch = wholeTopology.epoch();
    client.subscription.routes.replaceAll((key, _) -> getState(key));
    return withRoutes(wholeTopology, 0, List.copyOf(client.subscription.routes.values()));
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
    RouteState state = getState(key);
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

  List<NodeStatus.RouteUse> listRouteUse(ServingView view, RegistryMessage.StatusRequest request) {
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
      boolean reportsLastRead = lastReadNames.contains(name);
      Deployment deployment =
          reportsLastRead || !clientsByKey.isEmpty() ? deployments.get(name) : null;
      for (Route route : deployment == null ? List.<Route>of() : deployment.routes()) {
        int processCount =
            clientsByKey.getOrDefault(new RouteKey(name, route.manifestId()), Set.of()).size();
        long lastReadMicros = view.getLastReadMicros(route.id());
        if (processCount > 0 || (reportsLastRead && lastReadMicros > 0)) {
          uses.add(new NodeStatus.RouteUse(name, route.manifestId(), processCount, lastReadMicros));
        }
      }
    }
    return uses;
  }

  /**
   * Sends a change of topology at once. Changes of the routes of {@code deploymentNames} follow in
   * short tasks, so that a mass rollout does not delay commits.
   */
  void publish(ClusterImage previous, List<ImageDelta> deltas, Set<String> deploymentNames) {
    stateCache.clear();
    wholeTopology = null;
    boolean hasScheduledTask = !outdatedClients.isEmpty();
    for (String name : deploymentNames) {
      for (var route : subscribers.getOrDefault(name, Map.of()).entrySet()) {
        for (ClientConnection client : route.getValue()) {
          client.subscription.outdatedKeys.add(route.getKey());
          outdatedClients.add(client);
        }
      }
    }
    ClientReply.Update topology = createUpdate(previous, deltas);
    if (!(topology.nodes().isEmpty()
        && topology.keyspaces().isEmpty()
        && topology.shards().isEmpty())) {
      Map<Long, byte[]> framesByFromEpoch = new HashMap<>();
      clients.forEach(client -> sendTopology(client, topology, framesByFromEpoch));
    }
    if (!hasScheduledTask && !outdatedClients.isEmpty()) {
      loop.schedule(0, this::updateOutdatedClients);
    }
  }

  private void updateOutdatedClients() {
    ClientReply.Update topology = createUpdate(session.getImage(), List.of());
    for (int count = 0; count < ROUTES_PER_TASK && !outdatedClients.isEmpty(); ) {
      ClientConnection client = outdatedClients.removeFirst();
      count += client.subscription.outdatedKeys.size();
      sendOutdatedRoutes(client, topology);
    }
    if (!outdatedClients.isEmpty()) {
      loop.schedule(0, this::updateOutdatedClients);
    }
  }

  /** Clients share the encoded frame, which after a failure names the readers of every shard. */
  private void sendTopology(
      ClientConnection client, ClientReply.Update topology, Map<Long, byte[]> framesByFromEpoch) {
    Subscription subscription = client.subscription;
    if (!sendOutdatedRoutes(client, topology) && subscription.updateEpoch != 0) {
      client.sendFrame(
          framesByFromEpoch.computeIfAbsent(
              subscription.updateEpoch,
              fromEpoch ->
                  MessageCodec.encodeFrame(
                      new ClientReply(0, withRoutes(topology, fromEpoch, List.of())))));
      subscription.updateEpoch = topology.epoch();
    }
  }

  /** Returns whether it sent an update, which includes {@code topology}. */
  private boolean sendOutdatedRoutes(ClientConnection client, ClientReply.Update topology) {
    Subscription subscription = client.subscription;
    List<RouteState> routes = refreshRoutes(subscription);
    if (subscription.updateEpoch == 0 || routes.isEmpty()) {
      return false;
    }
    client.send(new ClientReply(0, withRoutes(topology, subscription.updateEpoch, routes)));
    subscription.updateEpoch = topology.epoch();
    return true;
  }

  private void add(ClientConnection client) {
    if (!client.subscription.closed) {
      clients.add(client);
    }
  }

  private List<RouteState> refreshRoutes(Subscription subscription) {
    List<RouteState> changed = new ArrayList<>();
    for (RouteKey key : subscription.outdatedKeys) {
      RouteState sent = subscription.routes.get(key);
      if (sent == null) {
        continue;
      }
      RouteState current = getState(key);
      if (current.routeId() != sent.routeId()
          || !Objects.equals(current.activeManifestId(), sent.activeManifestId())
          || !Objects.equals(current.refusal(), sent.refusal())) {
        subscription.routes.put(key, current);
        changed.add(current);
      }
    }
    subscription.outdatedKeys.clear();
    return changed;
  }

  private ClientReply.Update createUpdate(ClusterImage previous, List<ImageDelta> deltas) {
    ClusterImage image = session.getImage();
    return new ClientReply.Update(
        session.getClusterId(),
        previous.epoch(),
        image.epoch(),
        collectChanges(
            deltas, ImageDelta::nodes, NodeInfo::id, previous.nodes(), image.nodes(), node -> node),
        collectChanges(
            deltas,
            ImageDelta::keyspaces,
            Keyspace::id,
            previous.keyspaces(),
            image.keyspaces(),
            keyspace -> keyspace),
        collectChanges(
            deltas,
            ImageDelta::rosters,
            Roster::shardId,
            previous.rosters(),
            image.rosters(),
            ShardLocation::of),
        List.of());
  }

  /** Returns the net change of one collection, as clients see it through {@code project}. */
  private static <K extends Comparable<? super K>, V, P> TableDelta<K, P> collectChanges(
      List<ImageDelta> deltas,
      Function<ImageDelta, TableDelta<K, V>> getTable,
      Function<V, K> getKey,
      Map<K, V> before,
      Map<K, V> after,
      Function<V, P> project) {
    Set<K> keys = new TreeSet<>();
    for (ImageDelta delta : deltas) {
      getTable.apply(delta).addKeysTo(keys, getKey);
    }
    List<P> updated = new ArrayList<>();
    List<K> removed = new ArrayList<>();
    for (K key : keys) {
      V oldValue = before.get(key);
      V newValue = after.get(key);
      if (newValue == null) {
        removed.add(key);
      } else if (oldValue == null || !project.apply(oldValue).equals(project.apply(newValue))) {
        updated.add(project.apply(newValue));
      }
    }
    return new TableDelta<>(updated, removed);
  }

  private static ClientReply.Update withRoutes(
      ClientReply.Update topology, long fromEpoch, List<RouteState> routes) {
    return new ClientReply.Update(
        topology.clusterId(),
        fromEpoch,
        topology.epoch(),
        topology.nodes(),
        topology.keyspaces(),
        topology.shards(),
        routes);
  }
}
