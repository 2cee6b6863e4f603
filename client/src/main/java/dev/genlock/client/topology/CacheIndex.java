package dev.genlock.client.topology;

import dev.genlock.client.connection.NodeLink;
import dev.genlock.protocol.serving.CacheLocation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * The live caches of each shard. The shards of a keyspace that have the same readers share one
 * array, so an update costs time linear in the nodes and shards, not in their product.
 */
final class CacheIndex {
  private static final NodeLink[] NO_LINKS = new NodeLink[0];

  @SuppressWarnings("ArrayRecordComponent")
  private record KeyspaceReaders(Set<NodeLink> links, NodeLink[] array) {}

  private static final KeyspaceReaders NO_READERS = new KeyspaceReaders(Set.of(), NO_LINKS);

  private final Map<Integer, KeyspaceReaders> keyspaceReadersByShardId = new HashMap<>();
  private final Map<Integer, List<NodeLink>> otherCachesByShardId = new HashMap<>();

  /** {@code listShards} returns the shards of the keyspace with the given id. */
  void rebuild(
      Collection<CacheLocation> caches,
      Map<String, NodeLink> liveLinksByNodeId,
      IntFunction<List<Topology.Shard>> listShards) {
    keyspaceReadersByShardId.clear();
    otherCachesByShardId.clear();
    Map<Integer, Set<NodeLink>> linksByKeyspaceId = new HashMap<>();
    for (CacheLocation cache : caches) {
      NodeLink link = liveLinksByNodeId.get(cache.nodeId());
      if (link == null) {
        continue;
      }
      for (int keyspaceId : cache.keyspaceIds()) {
        linksByKeyspaceId.computeIfAbsent(keyspaceId, id -> new LinkedHashSet<>()).add(link);
      }
      for (int shardId : cache.shardIds()) {
        otherCachesByShardId.computeIfAbsent(shardId, id -> new ArrayList<>()).add(link);
      }
    }
    linksByKeyspaceId.forEach(
        (keyspaceId, links) -> {
          KeyspaceReaders readers = new KeyspaceReaders(links, links.toArray(NO_LINKS));
          listShards
              .apply(keyspaceId)
              .forEach(shard -> keyspaceReadersByShardId.put(shard.id, readers));
        });
  }

  /** Returns {@code voters} and the shard's caches, each once. The array must not be changed. */
  NodeLink[] listReaders(int shardId, List<NodeLink> voters) {
    KeyspaceReaders common = keyspaceReadersByShardId.getOrDefault(shardId, NO_READERS);
    Set<NodeLink> others = new LinkedHashSet<>(voters);
    others.addAll(otherCachesByShardId.getOrDefault(shardId, List.of()));
    others.removeIf(common.links::contains);
    if (others.isEmpty()) {
      return common.array;
    }
    NodeLink[] readers = others.toArray(new NodeLink[others.size() + common.array.length]);
    System.arraycopy(common.array, 0, readers, others.size(), common.array.length);
    return readers;
  }
}
