package dev.genlock.protocol.serving;

import dev.genlock.core.image.SourceSet;
import java.util.List;
import java.util.Map;

/**
 * What one node reads besides the shards whose {@link ShardLocation} names it.
 *
 * @param keyspaceIds the keyspaces of which it reads every shard
 * @param shardIds the shards of other keyspaces that it caches
 * @param servedSources by keyspace id, the only sources that it reads as the member of a cell
 */
public record CacheLocation(
    String nodeId,
    List<Integer> keyspaceIds,
    List<Integer> shardIds,
    Map<Integer, SourceSet> servedSources) {}
