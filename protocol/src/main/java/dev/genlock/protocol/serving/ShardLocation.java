package dev.genlock.protocol.serving;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.image.Roster;
import java.util.List;
import java.util.Objects;

/**
 * The node ids of a shard's voters. Caches and delayed replicas are in {@link CacheLocation}.
 *
 * @param readers the voters that read, unless the shard has delayed replicas
 * @param fallbackReaders for a delayed shard the voters that read, and otherwise empty. They answer
 *     slowly, and only the reads that no delayed replica can.
 */
public record ShardLocation(
    int shardId,
    String primary,
    List<String> readers,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> fallbackReaders) {
  public ShardLocation {
    fallbackReaders = Objects.requireNonNullElse(fallbackReaders, List.of());
  }

  /** Creates the location of a shard that is not delayed. */
  public ShardLocation(int shardId, String primary, List<String> readers) {
    this(shardId, primary, readers, List.of());
  }

  public static ShardLocation of(Roster roster) {
    List<String> voterIds =
        roster.voters().stream()
            .map(Roster.Voter::nodeId)
            .filter(id -> roster.findReader(id) != null)
            .toList();
    return new ShardLocation(
        roster.shardId(),
        roster.primary(),
        roster.listDelayedReaders().isEmpty() ? voterIds : List.of(),
        roster.isDelayed() ? voterIds : List.of());
  }
}
