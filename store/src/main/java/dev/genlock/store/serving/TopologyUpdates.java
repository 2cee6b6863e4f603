package dev.genlock.store.serving;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.RosterDelta;
import dev.genlock.core.image.TableDelta;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ShardLocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** Computes what clients learn about the nodes and shards, and how soon they must learn it. */
final class TopologyUpdates {
  /** The effect of a change of the image on a client that has not received it. */
  enum Urgency {
    NONE,
    /** The client can read as before, and a writer that is refused asks for the update. */
    DEFERRABLE,
    /** Live nodes refuse some of the client's reads, or it knows no reader of a shard. */
    URGENT
  }

  private TopologyUpdates() {}

  static Urgency classifyChange(
      ClusterImage previous, List<ImageDelta> deltas, ClusterImage image) {
    // A push for the seal of a reshard would delay that for its switch, which follows at once.
    for (Keyspace keyspace : image.keyspaces().values()) {
      Keyspace before = previous.keyspaces().get(keyspace.id());
      if (before == null || !before.shardIds().equals(keyspace.shardIds())) {
        return Urgency.URGENT;
      }
    }
    boolean hasChanged = deltas.stream().anyMatch(delta -> !delta.nodes().isEmpty());
    Set<Integer> shardIds = new TreeSet<>(hasChanged ? image.rosters().keySet() : Set.of());
    deltas.forEach(delta -> shardIds.addAll(delta.rosters().collectShardIds()));
    for (int shardId : shardIds) {
      Roster before = previous.rosters().get(shardId);
      Roster after = image.rosters().get(shardId);
      if (before == null
          || after == null
          || (!hasLiveReader(before, previous) && hasLiveReader(after, image))) {
        return Urgency.URGENT;
      }
      RosterDelta.Edit<Roster.Reader> readers =
          RosterDelta.Edit.between(
              before.listServingReaders(), after.listServingReaders(), Roster.READER_ORDER);
      if (readers.removed().stream().anyMatch(reader -> image.isLive(reader.nodeId()))) {
        return Urgency.URGENT;
      }
      hasChanged |=
          !readers.added().isEmpty()
              || !readers.removed().isEmpty()
              || !ShardLocation.of(before).equals(ShardLocation.of(after));
    }
    hasChanged |= deltas.stream().anyMatch(delta -> !delta.cells().isEmpty());
    return hasChanged ? Urgency.DEFERRABLE : Urgency.NONE;
  }

  /** Returns the net change between two images, without routes. */
  static ClientReply.Update createUpdate(
      String clusterId, ClientTopology older, ClientTopology newer) {
    ClusterImage from = older.image();
    ClusterImage to = newer.image();
    return new ClientReply.Update(
        clusterId,
        from.epoch(),
        to.epoch(),
        collectChanges(from.nodes(), to.nodes(), node -> node),
        collectChanges(from.keyspaces(), to.keyspaces(), keyspace -> keyspace),
        collectChanges(from.rosters(), to.rosters(), ShardLocation::of),
        collectChanges(older.caches(), newer.caches(), cache -> cache),
        List.of(),
        false);
  }

  private static boolean hasLiveReader(Roster roster, ClusterImage image) {
    return roster.listServingReaders().stream().anyMatch(reader -> image.isLive(reader.nodeId()));
  }

  /** Returns the change of one collection, as clients see it through {@code project}. */
  @SuppressWarnings("ReferenceEquality") // Images share what has not changed.
  private static <K extends Comparable<? super K>, V, P> TableDelta<K, P> collectChanges(
      Map<K, V> before, Map<K, V> after, Function<V, P> project) {
    if (before == after) {
      return new TableDelta<K, P>(List.of(), List.of());
    }
    List<P> updated = new ArrayList<>();
    after.forEach(
        (key, value) -> {
          V oldValue = before.get(key);
          if (oldValue == null
              || (oldValue != value && !project.apply(oldValue).equals(project.apply(value)))) {
            updated.add(project.apply(value));
          }
        });
    return new TableDelta<>(
        updated, before.keySet().stream().filter(key -> !after.containsKey(key)).toList());
  }
}
