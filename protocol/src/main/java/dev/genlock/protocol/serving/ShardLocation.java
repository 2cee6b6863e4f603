package dev.genlock.protocol.serving;

import dev.genlock.core.image.Roster;
import java.util.List;

/** The part of a roster that clients need: node ids of the primary and the readers. */
public record ShardLocation(int shardId, String primary, List<String> readers) {
  public static ShardLocation of(Roster roster) {
    return new ShardLocation(
        roster.shardId(),
        roster.primary(),
        roster.readers().stream().map(Roster.Reader::nodeId).toList());
  }
}
