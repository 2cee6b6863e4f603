package dev.genlock.store.serving;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Roster;
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.state.ShardState;
import java.util.HashMap;
import java.util.Map;

/**
 * The shards of one loop that the node may read under an image.
 *
 * @param awaitsRecovery whether a recovered shard is omitted until it has repeated its erasures and
 *     switches
 */
public record ReadableShards(Map<Integer, ShardState> statesById, boolean awaitsRecovery) {
  /** Must be called on the shard loop, after {@code replicas} have followed its image. */
  public static ReadableShards collect(NodeSession session, ReplicaSet replicas) {
    ClusterImage image = session.getImage();
    Roster.Reader self = session.getSelf();
    boolean awaitsRecovery = false;
    Map<Integer, ShardState> readable = new HashMap<>();
    // A failed process can remain in readers, but the registry fences it as if it read nothing.
    boolean live = image.isLive(self.nodeId());
    for (ShardReplica replica : replicas.getAll()) {
      Roster roster = image.rosters().get(replica.getState().getShardId());
      if (live && replica.isDelayedReplica()) {
        // Its ReadSchedule says when.
        readable.put(replica.getState().getShardId(), replica.getState());
      } else if (live && roster != null && roster.readers().contains(self)) {
        if (replica.awaitsRecovery(image)) {
          awaitsRecovery = true;
        } else {
          readable.put(roster.shardId(), replica.getState());
        }
      }
    }
    return new ReadableShards(readable, awaitsRecovery);
  }
}
