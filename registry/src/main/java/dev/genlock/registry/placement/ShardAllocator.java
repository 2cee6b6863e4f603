package dev.genlock.registry.placement;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;

/** Creates the shards of a new keyspace. They are empty, so every replica starts as a reader. */
public final class ShardAllocator {
  public static final int MAX_SHARD_COUNT = 2048;

  private ShardAllocator() {}

  /**
   * Adds the rosters to {@code editor} and returns their shard ids.
   *
   * @param lastShardId the highest id of an earlier command. An id is never reused, because a node
   *     that missed a shard's removal still holds its rows.
   */
  public static List<Integer> createInitialShards(
      ImageEditor editor, int keyspaceId, int replicationFactor, int lastShardId) {
    int nodeCount = (int) countAssignable(editor.nodes.getAll().values());
    if (nodeCount < replicationFactor) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "a new keyspace needs %d live store nodes that are not draining, but the cluster has %d"
              .formatted(replicationFactor, nodeCount));
    }
    int shardCount = KeyspacePolicy.getCompactShardCount(nodeCount);
    return createShards(editor, keyspaceId, replicationFactor, lastShardId, shardCount, false);
  }

  /** Refuses a count that no keyspace may have. */
  public static void checkShardCount(int shardCount) {
    if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
      throw GenlockException.invalidArgument(
          "shard_count must be between 1 and %d, but is %d".formatted(MAX_SHARD_COUNT, shardCount));
    }
  }

  static long countAssignable(Collection<NodeInfo> nodes) {
    return nodes.stream().filter(VoterLayout::isAssignable).count();
  }

  /** The keyspace's existing shards are about to be replaced, so they do not count as load. */
  static List<Integer> createShards(
      ImageEditor editor,
      int keyspaceId,
      int replicationFactor,
      int lastShardId,
      int shardCount,
      boolean isDelayed) {
    SortedMap<Integer, Roster> rosters = editor.rosters.getAll();
    VoterLayout layout =
        new VoterLayout(
            editor.nodes.getAll().values(),
            rosters.values().stream().filter(roster -> roster.keyspaceId() != keyspaceId).toList());
    List<String> replicaIds = List.of();
    if (isDelayed) {
      layout.markDelayed(keyspaceId, replicationFactor);
      Collection<NodeInfo> nodes = editor.nodes.getAll().values();
      replicaIds =
          VoterTier.select(nodes, replicationFactor).listReplicaNodes(nodes).stream()
              .map(NodeInfo::id)
              .toList();
    }
    int firstShardId = Math.max(lastShardId, rosters.isEmpty() ? 0 : rosters.lastKey()) + 1;

    List<Integer> shardIds = new ArrayList<>();
    for (int shardId = firstShardId; shardId < firstShardId + shardCount; shardId++) {
      List<String> nodeIds =
          List.copyOf(
              Objects.requireNonNull(layout.completeSet(keyspaceId, List.of(), replicationFactor)));
      List<NodeInfo> members = nodeIds.stream().map(layout::getNode).toList();
      Roster.Target target =
          new Roster.Target(
              layout.choosePrimary(keyspaceId, nodeIds),
              nodeIds,
              replicaIds.stream().filter(id -> !nodeIds.contains(id)).toList());
      layout.addTarget(keyspaceId, target);
      editor.rosters.put(
          new Roster(
              shardId,
              keyspaceId,
              1,
              1,
              target.primary(),
              false,
              members.stream().map(node -> new Roster.Voter(node.id(), node.diskId())).toList(),
              nodeIds,
              members.stream()
                  .map(node -> new Roster.Reader(node.id(), node.incarnation()))
                  .toList(),
              List.of(),
              target,
              0,
              isDelayed ? List.of() : null,
              null));
      shardIds.add(shardId);
    }
    return List.copyOf(shardIds);
  }
}
