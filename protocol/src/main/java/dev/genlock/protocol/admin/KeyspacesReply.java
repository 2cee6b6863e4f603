package dev.genlock.protocol.admin;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keyspaces and their shard counts. */
public record KeyspacesReply(long epoch, List<Entry> keyspaces) {
  /**
   * One keyspace.
   *
   * @param shardCount the shards that serve reads
   * @param targetShardCount the shards that remain when the reshard, if any, has ended
   * @param reshardFailure why the last reshard was cancelled, until another one starts
   */
  public record Entry(
      int id,
      List<String> entities,
      int shardCount,
      int targetShardCount,
      Reshard.@Nullable Phase reshardPhase,
      @Nullable String reshardFailure) {}

  public static KeyspacesReply fromImage(ClusterImage image) {
    return new KeyspacesReply(
        image.epoch(),
        image.keyspaces().values().stream().map(KeyspacesReply::describeKeyspace).toList());
  }

  private static Entry describeKeyspace(Keyspace keyspace) {
    Reshard reshard = keyspace.reshard();
    return new Entry(
        keyspace.id(),
        keyspace.entities().stream().map(EntityDefinition::name).toList(),
        keyspace.shardIds().size(),
        keyspace.countTargetShards(),
        reshard == null ? null : reshard.phase(),
        keyspace.cancelledReshard() == null ? null : keyspace.cancelledReshard().reason());
  }
}
