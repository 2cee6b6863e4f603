package dev.genlock.registry.placement;

import dev.genlock.core.image.ImageEditor;
import java.util.List;

/** Gives a keyspace the shards that it has once it has grown large. */
public final class SpreadShards {
  private SpreadShards() {}

  public static List<Integer> createShards(ImageEditor editor, int keyspaceId, int lastShardId) {
    int nodeCount = (int) ShardAllocator.countAssignable(editor.nodes.getAll().values());
    return ShardAllocator.createShards(
        editor, keyspaceId, 3, lastShardId, KeyspacePolicy.getSpreadShardCount(nodeCount), false);
  }
}
