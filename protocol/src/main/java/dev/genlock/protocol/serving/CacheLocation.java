package dev.genlock.protocol.serving;

import java.util.List;

/**
 * What one node reads besides the shards whose {@link ShardLocation} names it.
 *
 * @param keyspaceIds the keyspaces of which it reads every shard
 * @param shardIds the shards of other keyspaces that it caches
 */
public record CacheLocation(String nodeId, List<Integer> keyspaceIds, List<Integer> shardIds) {}
