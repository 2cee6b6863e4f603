package dev.genlock.protocol.admin;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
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
   * @param readerCount the fewest readers of any shard that serves reads
   * @param delayed whether those shards are delayed
   * @param cellCount the cells that hold only some of its sources
   */
  public record Entry(
      int id,
      List<String> entities,
      int shardCount,
      int targetShardCount,
      Reshard.@Nullable Phase reshardPhase,
      @Nullable String reshardFailure,
      int readerCount,
      Keyspace.@Nullable Pin pin,
      boolean delayed,
      int cellCount) {}

  public static KeyspacesReply fromImage(ClusterImage image) {
    return new KeyspacesReply(
        image.epoch(),
        image.keyspaces().values().stream()
            .map(keyspace -> describeKeyspace(keyspace, image))
            .toList());
  }

  private static Entry describeKeyspace(Keyspace keyspace, ClusterImage image) {
    Reshard reshard = keyspace.reshard();
    Roster firstRoster = image.rosters().get(keyspace.shardIds().get(0));
    return new Entry(
        keyspace.id(),
        keyspace.entities().stream().map(EntityDefinition::name).toList(),
        keyspace.shardIds().size(),
        keyspace.countTargetShards(),
        reshard == null ? null : reshard.phase(),
        keyspace.cancelledReshard() == null ? null : keyspace.cancelledReshard().reason(),
        keyspace.shardIds().stream()
            .map(image.rosters()::get)
            .mapToInt(roster -> roster == null ? 0 : roster.listServingReaders().size())
            .min()
            .orElse(0),
        keyspace.pin(),
        firstRoster != null && firstRoster.isDelayed(),
        (int)
            image.cells().values().stream()
                .filter(cell -> !cell.getTargetSources(keyspace.id()).isAll())
                .count());
  }
}
