package dev.genlock.protocol.serving;

import dev.genlock.core.image.Roster;
import java.util.List;

/** The node ids of the primary and of the voters that read. Caches are in {@link CacheLocation}. */
public record ShardLocation(int shardId, String primary, List<String> readers) {
  public static ShardLocation of(Roster roster) {
    return new ShardLocation(
        roster.shardId(),
        roster.primary(),
        roster.voters().stream()
            .map(Roster.Voter::nodeId)
            .filter(id -> roster.findReader(id) != null && roster.listDelayedReaders().isEmpty())
            .toList());
  }
}
