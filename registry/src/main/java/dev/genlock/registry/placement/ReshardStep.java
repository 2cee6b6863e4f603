package dev.genlock.registry.placement;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One transition of a keyspace's reshard. It has no effect if it is committed late or twice. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ReshardStep {
  void apply(ImageEditor editor, int replicationFactor, int lastShardId);

  /** Creates the new shards, if the keyspace still has {@code firstOldShardId}. */
  record Start(int keyspaceId, int firstOldShardId, int shardCount, boolean isDelayed)
      implements ReshardStep {
    @Override
    public void apply(ImageEditor editor, int replicationFactor, int lastShardId) {
      Keyspace keyspace = editor.keyspaces.find(keyspaceId);
      if (keyspace == null
          || keyspace.reshard() != null
          || keyspace.shardIds().getFirst() != firstOldShardId
          || ShardAllocator.countAssignable(editor.nodes.getAll().values())
              < replicationFactor + (isDelayed ? 1 : 0)) {
        return;
      }
      List<Integer> newShardIds =
          ShardAllocator.createShards(
              editor, keyspaceId, replicationFactor, lastShardId, shardCount, isDelayed);
      editor.keyspaces.put(
          keyspace.withShards(
              keyspace.shardIds(),
              new Reshard(newShardIds, Reshard.Phase.COPYING, editor.getNextEpoch())));
    }
  }

  /** Sets {@link Reshard#blocksErasures} in the phase that began at {@code phaseEpoch}. */
  record BlockErasures(int keyspaceId, long phaseEpoch, boolean isBlocking) implements ReshardStep {
    @Override
    public void apply(ImageEditor editor, int replicationFactor, int lastShardId) {
      Keyspace keyspace = editor.keyspaces.find(keyspaceId);
      Reshard reshard = keyspace == null ? null : keyspace.reshard();
      if (keyspace != null && reshard != null && reshard.phaseEpoch() == phaseEpoch) {
        editor.keyspaces.put(
            keyspace.withShards(
                keyspace.shardIds(),
                new Reshard(reshard.idleShardIds(), reshard.phase(), phaseEpoch, isBlocking)));
      }
    }
  }

  /**
   * Leaves the phase that began at {@code phaseEpoch}.
   *
   * @param next null to end the reshard and remove the old shards
   */
  record Advance(int keyspaceId, long phaseEpoch, Reshard.@Nullable Phase next)
      implements ReshardStep {
    @Override
    public void apply(ImageEditor editor, int replicationFactor, int lastShardId) {
      Keyspace keyspace = editor.keyspaces.find(keyspaceId);
      Reshard reshard = keyspace == null ? null : keyspace.reshard();
      if (keyspace == null || reshard == null || reshard.phaseEpoch() != phaseEpoch) {
        return;
      }
      List<Integer> serving = keyspace.shardIds();
      List<Integer> idle = reshard.idleShardIds();
      long epoch = editor.getNextEpoch();
      if (next == null) {
        idle.forEach(editor.rosters::remove);
        editor.keyspaces.put(keyspace.withShards(serving, null));
      } else if (next == Reshard.Phase.SWITCHED) {
        editor.keyspaces.put(keyspace.withShards(idle, new Reshard(serving, next, epoch)));
      } else {
        editor.keyspaces.put(keyspace.withShards(serving, new Reshard(idle, next, epoch)));
      }
    }
  }
}
