package dev.genlock.store.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.control.SourceComparison;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.state.ShardState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Owns the {@link ShardComparison}s of the shards that this node leads. */
final class SourceComparator {
  private record Key(int shardId, int olderId, int newerId) {}

  private final RegistrySession session;
  private final ReplicaSet replicas;
  private final Map<Key, ShardComparison> comparisons = new HashMap<>();

  SourceComparator(RegistrySession session, ReplicaSet replicas) {
    this.session = session;
    this.replicas = replicas;
  }

  /** Adds a step for each shard, and returns the map that receives the results by older id. */
  Map<Integer, SourceComparison.Result> addSteps(
      SamplingTasks tasks, List<SourceComparison> requests) {
    comparisons.keySet().removeIf(key -> findState(key) == null);
    Map<Integer, SourceComparison.Result> results = new TreeMap<>();
    for (SourceComparison request : requests) {
      for (ShardReplica replica : replicas.getAll()) {
        Key key = new Key(replica.getState().getShardId(), request.olderId(), request.newerId());
        if (findState(key) != null) {
          tasks.addStep(
              sampledRows ->
                  results.merge(
                      request.olderId(),
                      compareShard(key, request, sampledRows),
                      SourceComparison.Result::merge));
        }
      }
    }
    return results;
  }

  private SourceComparison.Result compareShard(
      Key key, SourceComparison request, RowBlockWriter sampledRows) {
    ShardState state = findState(key);
    return state == null
        ? SourceComparison.Result.EMPTY
        : comparisons
            .computeIfAbsent(key, _ -> new ShardComparison())
            .compareSample(state, request, session.getClusterTimeMicros(), sampledRows);
  }

  /** Returns null unless this node is the primary of a shard that serves both generations. */
  private @Nullable ShardState findState(Key key) {
    ClusterImage image = session.getImage();
    ShardReplica replica = replicas.find(key.shardId);
    SourceGeneration older = image.sources().get(key.olderId);
    Keyspace keyspace = older == null ? null : image.keyspaces().get(older.keyspaceId());
    return replica != null
            && replica.isLeading()
            && keyspace != null
            && keyspace.shardIds().contains(key.shardId)
            && image.sources().containsKey(key.newerId)
        ? replica.getState()
        : null;
  }
}
