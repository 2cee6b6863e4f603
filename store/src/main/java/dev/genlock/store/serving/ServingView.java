package dev.genlock.store.serving;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.security.Principal;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.state.ShardState;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * An immutable snapshot of what the node may answer under one lease: the routes, and the shards of
 * which the newest roster makes it a reader. A read that used this snapshot is valid if the
 * snapshot's lease still holds after the rows were read.
 */
public final class ServingView {
  private static final @Nullable ShardState[] NO_SHARDS = new ShardState[1];

  private final Lease lease;
  private final LongObjectMap<ServingRoute> routes;
  private final @Nullable ShardState[][] shardsByKeyspace;

  /** Creates a view that answers nothing. */
  public ServingView(Lease lease) {
    this(lease, new LongObjectHashMap<>(), new ShardState[0][]);
  }

  ServingView(
      Lease lease, LongObjectMap<ServingRoute> routes, @Nullable ShardState[][] shardsByKeyspace) {
    this.lease = lease;
    this.routes = routes;
    this.shardsByKeyspace = shardsByKeyspace;
  }

  public Lease getLease() {
    return lease;
  }

  /** Returns the cluster time of a recent read of the route, or 0. */
  long getLastReadMicros(long routeId) {
    ServingRoute route = routes.get(routeId);
    return route == null ? 0 : route.lastReadMicros.get();
  }

  @Nullable ServingRoute findRoute(long routeId) {
    return routes.get(routeId);
  }

  /** Returns whether the node is a reader of the shard, and a keyspace routes keys to it. */
  boolean isReader(ShardState shard) {
    return Arrays.stream(shardsByKeyspace)
        .anyMatch(shards -> Arrays.asList(shards).contains(shard));
  }

  /** Returns the shard of each hash slot, with null where the node is not a reader. */
  @Nullable ShardState[] getShards(int keyspaceId) {
    return keyspaceId < shardsByKeyspace.length ? shardsByKeyspace[keyspaceId] : NO_SHARDS;
  }

  /** Returns the view after a renewal that led from {@code previous} to the session's image. */
  public ServingView update(
      ClusterImage previous, RegistrySession session, ReplicaSet replicas, long nowNanos) {
    ClusterImage image = session.getImage();
    // Unchanged collections of the image keep their identity.
    @SuppressWarnings("ReferenceEquality")
    boolean sameRoutes =
        image.views() == previous.views() && image.deployments() == previous.deployments();
    return new ServingView(
        session.getLease(),
        sameRoutes ? routes : buildRoutes(image, nowNanos),
        image.epoch() == previous.epoch()
            ? shardsByKeyspace
            : buildShards(image, session.getSelf(), replicas));
  }

  /** Keeps the object of each unchanged route, which the read loops have in their caches. */
  private LongObjectMap<ServingRoute> buildRoutes(ClusterImage image, long nowNanos) {
    LongObjectMap<ServingRoute> next = new LongObjectHashMap<>(4 * routes.size() + 8);
    IntObjectMap<ViewGeneration> readyViews = new IntObjectHashMap<>(2 * image.views().size() + 8);
    for (ViewGeneration view : image.views().values()) {
      if (view.state() == GenerationState.READY) {
        readyViews.put(view.id(), view);
        if (!keepRoute(next, view.id(), readyViews)) {
          addRoute(next, view.id(), List.of(view), null);
        }
      }
    }
    for (Deployment deployment : image.deployments().values()) {
      for (Route route : deployment.routes()) {
        if (!keepRoute(next, route.id(), readyViews)
            && readyViews.keySet().containsAll(route.viewIds())) {
          addRoute(
              next,
              route.id(),
              route.viewIds().stream().map(readyViews::get).toList(),
              Principal.RouteRoles.of(deployment.name(), route.manifestId()));
        }
      }
    }
    // A route that was just replaced stays readable until its last lease ends, so a flip causes no
    // refusals. Replies carry that lease's epoch.
    for (LongObjectMap.PrimitiveEntry<ServingRoute> entry : routes.entries()) {
      ServingRoute route = entry.value();
      Lease lastLease = route.lastLease == null ? lease : route.lastLease;
      if (!next.containsKey(entry.key()) && lastLease.isValid(nowNanos)) {
        next.put(entry.key(), new ServingRoute(route, lastLease));
      }
    }
    return next;
  }

  /** Copies the route to {@code next} if it is unchanged. Its id determines its views and roles. */
  private boolean keepRoute(
      LongObjectMap<ServingRoute> next, long routeId, IntObjectMap<ViewGeneration> readyViews) {
    ServingRoute route = routes.get(routeId);
    if (route == null || route.lastLease != null) {
      return false;
    }
    for (int index = 0; index < route.viewIds.length; index++) {
      ViewGeneration view = readyViews.get(route.viewIds[index]);
      if (view == null || view.backfillEpoch() != route.backfillEpochs[index]) {
        return false;
      }
    }
    next.put(routeId, route);
    return true;
  }

  private void addRoute(
      LongObjectMap<ServingRoute> next,
      long routeId,
      List<ViewGeneration> views,
      Principal.@Nullable RouteRoles roles) {
    ServingRoute existing = routes.get(routeId);
    next.put(
        routeId,
        new ServingRoute(
            views, roles, existing == null ? new AtomicLong() : existing.lastReadMicros));
  }

  private static @Nullable ShardState[][] buildShards(
      ClusterImage image, Roster.Reader self, ReplicaSet replicas) {
    Map<Integer, ShardState> readable = new HashMap<>();
    // A failed process can remain in readers, but the registry fences it as if it read nothing.
    boolean live = image.isLive(self.nodeId());
    for (ShardReplica replica : replicas.getAll()) {
      Roster roster = image.rosters().get(replica.getState().getShardId());
      if (live && roster != null && roster.readers().contains(self)) {
        readable.put(roster.shardId(), replica.getState());
      }
    }
    @Nullable ShardState[][] shards =
        new ShardState[image.keyspaces().isEmpty() ? 0 : image.keyspaces().lastKey() + 1][];
    Arrays.fill(shards, NO_SHARDS);
    for (Keyspace keyspace : image.keyspaces().values()) {
      shards[keyspace.id()] =
          keyspace.shardIds().stream().map(readable::get).toArray(ShardState[]::new);
    }
    return shards;
  }
}
