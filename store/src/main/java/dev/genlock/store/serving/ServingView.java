package dev.genlock.store.serving;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.state.ShardState;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An immutable snapshot of what the node may answer under one lease: the routes, and the shards of
 * which the newest roster makes it a reader. A read that used this snapshot is valid if the
 * snapshot's lease still holds, and it is not revoked, after the rows were read.
 */
public final class ServingView {
  private static final @Nullable ShardState[] NO_SHARDS = new ShardState[1];

  private final Lease lease;
  private final ServingRoutes routes;

  /** The source generations of the lease's image, by id. */
  final Map<Integer, SourceGeneration> sources;

  /** Shared with the views before this one, back to the last revocation. */
  private AtomicBoolean revoked = new AtomicBoolean();

  private final @Nullable ShardState[][] shardsByKeyspace;
  private final boolean awaitsRecovery;

  /** Creates a view that answers nothing. */
  public ServingView(Lease lease) {
    this(lease, ServingRoutes.EMPTY, new ShardState[0][]);
  }

  ServingView(Lease lease, ServingRoutes routes, @Nullable ShardState[][] shardsByKeyspace) {
    this(lease, routes, Map.of(), shardsByKeyspace, false);
  }

  private ServingView(
      Lease lease,
      ServingRoutes routes,
      Map<Integer, SourceGeneration> sources,
      @Nullable ShardState[][] shardsByKeyspace,
      boolean awaitsRecovery) {
    this.awaitsRecovery = awaitsRecovery;
    this.lease = lease;
    this.routes = routes;
    this.sources = sources;
    this.shardsByKeyspace = shardsByKeyspace;
  }

  public Lease getLease() {
    return lease;
  }

  /** Must be called after the rows were read. */
  boolean isRevoked() {
    VarHandle.loadLoadFence();
    return revoked.get();
  }

  /**
   * Publishes {@code next} as the successor of this view. If it lacks a shard, the reads in
   * progress are refused, so that the node can tell the registry not to wait for its lease.
   */
  void replaceWith(ServingView next, Consumer<ServingView> publish) {
    boolean keepsShards = next.collectShards().containsAll(collectShards());
    if (keepsShards) {
      next.revoked = revoked;
    }
    publish.accept(next);
    revoked.set(!keepsShards);
  }

  private Set<ShardState> collectShards() {
    return Arrays.stream(shardsByKeyspace)
        .flatMap(Arrays::stream)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  @Nullable ServingRoute findRoute(long routeId) {
    return routes.findRoute(routeId);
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

  /**
   * Returns whether the view omits a recovered shard until that has repeated its erasures and
   * switches.
   */
  public boolean awaitsRecovery() {
    return awaitsRecovery;
  }

  ServingView withLease(Lease newLease) {
    ServingView renewed =
        new ServingView(newLease, routes, sources, shardsByKeyspace, awaitsRecovery);
    renewed.revoked = revoked;
    return renewed;
  }

  /** Returns the view of the session's lease and image, under which each loop listed its shards. */
  static ServingView create(
      NodeSession session, ServingRoutes routes, List<ReadableShards> shardsByLoop) {
    Map<Integer, ShardState> readable = new HashMap<>();
    shardsByLoop.forEach(shards -> readable.putAll(shards.statesById()));
    return new ServingView(
        session.getLease(),
        routes,
        session.getImage().sources(),
        buildShards(session.getImage(), readable),
        shardsByLoop.stream().anyMatch(ReadableShards::awaitsRecovery));
  }

  private static @Nullable ShardState[][] buildShards(
      ClusterImage image, Map<Integer, ShardState> readable) {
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
