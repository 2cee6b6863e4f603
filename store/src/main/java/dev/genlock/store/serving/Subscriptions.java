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
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import dev.genlock.protocol.serving.ShardLocation;
import dev.genlock.store.lease.RegistrySession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes the topology and the routes on to clients, so that they never contact the registry. */
final class Subscriptions {
  private static final int MAX_ROUTES_PER_CONNECTION = 20_000;
  private static final long MAX_ROUTE_COUNT = Runtime.getRuntime().maxMemory() / 4096;

  private final RegistrySession session;
  private final Set<ClientConnection> clients = new LinkedHashSet<>();
  private final Map<RouteKey, RouteState> stateCache = new HashMap<>();
  private ClientReply.@Nullable Update wholeTopology;
  private long routeCount;

  Subscriptions(RegistrySession session) {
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
    }
    return state;
  }

  void releaseRoutes(ClientConnection client, List<RouteKey> keys) {
    for (RouteKey key : keys) {
      if (client.subscription.routes.remove(key) != null) {
        routeCount--;
      }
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

  List<NodeStatus.RouteUse> listRouteUse(
      ServingView view, @Nullable List<String> lastReadDeployments) {
    Map<String, Deployment> deployments = session.getImage().deployments();
    Map<RouteKey, NodeStatus.RouteUse> uses = new LinkedHashMap<>();
    for (String name : lastReadDeployments == null ? deployments.keySet() : lastReadDeployments) {
      Deployment deployment = deployments.get(name);
      for (Route route : deployment == null ? List.<Route>of() : deployment.routes()) {
        long lastReadMicros = view.getLastReadMicros(route.id());
        if (lastReadMicros > 0) {
          uses.put(
              new RouteKey(name, route.manifestId()),
              new NodeStatus.RouteUse(name, route.manifestId(), 0, lastReadMicros));
        }
      }
    }
    for (ClientConnection client : clients) {
      for (RouteKey key : client.subscription.routes.keySet()) {
        Deployment deployment = deployments.get(key.deployment());
        Route route = deployment == null ? null : deployment.findRoute(key.manifestId());
        if (route != null) {
          NodeStatus.RouteUse use = uses.get(key);
          uses.put(
              key,
              new NodeStatus.RouteUse(
                  key.deployment(),
                  key.manifestId(),
                  use == null ? 1 : use.processCount() + 1,
                  view.getLastReadMicros(route.id())));
        }
      }
    }
    return List.copyOf(uses.values());
  }

  void publish(ClusterImage previous, List<ImageDelta> deltas) {
    stateCache.clear();
    wholeTopology = null;
    boolean hasWholeImage = deltas.stream().anyMatch(delta -> delta.fromEpoch() == 0);
    List<ImageDelta> changes =
        hasWholeImage ? List.of(session.getImage().computeDeltaFrom(previous)) : deltas;
    ClientReply.Update topology = createUpdate(previous, changes);
    boolean topologyChanged =
        !(topology.nodes().isEmpty()
            && topology.keyspaces().isEmpty()
            && topology.shards().isEmpty());
    boolean routesMayHaveChanged =
        changes.stream()
            .anyMatch(delta -> !delta.views().isEmpty() || !delta.deployments().isEmpty());
    for (ClientConnection client : clients) {
      Subscription subscription = client.subscription;
      if (subscription.updateEpoch == 0) {
        continue;
      }
      List<RouteState> routes = routesMayHaveChanged ? refreshRoutes(subscription) : List.of();
      if (topologyChanged || !routes.isEmpty()) {
        client.send(new ClientReply(0, withRoutes(topology, subscription.updateEpoch, routes)));
        subscription.updateEpoch = topology.epoch();
      }
    }
  }

  private void add(ClientConnection client) {
    if (!client.subscription.closed) {
      clients.add(client);
    }
  }

  private List<RouteState> refreshRoutes(Subscription subscription) {
    List<RouteState> changed = new ArrayList<>();
    for (Map.Entry<RouteKey, RouteState> entry : subscription.routes.entrySet()) {
      RouteState sent = entry.getValue();
      RouteState current = getState(entry.getKey());
      if (current.routeId() != sent.routeId()
          || !Objects.equals(current.activeManifestId(), sent.activeManifestId())
          || !Objects.equals(current.refusal(), sent.refusal())) {
        entry.setValue(current);
        changed.add(current);
      }
    }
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
      getTable.apply(delta).updated().forEach(value -> keys.add(getKey.apply(value)));
      keys.addAll(getTable.apply(delta).removed());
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
