package dev.genlock.protocol.admin;

import dev.genlock.core.record.Copyable;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Every unretired generation and whether the collection retires it, and what else it removes. */
public record GarbageReply(
    long epoch,
    long freedBytes,
    List<Generation> generations,
    int removedManifestCount,
    List<Integer> removedKeyspaceIds) {
  /** A reply that release 0.1.0 saved under an idempotency key has no keyspaces. */
  public GarbageReply {
    removedKeyspaceIds = Objects.requireNonNullElse(removedKeyspaceIds, List.of());
  }

  /**
   * A source or view generation.
   *
   * @param kind {@code source} or {@code view}
   * @param byteCount the memory of one replica
   * @param pinnedBy the reasons why it is kept; empty if {@code retired}
   */
  @Copyable
  public record Generation(
      String kind,
      String name,
      int generation,
      long byteCount,
      @Nullable Instant lastRead,
      boolean retired,
      List<String> pinnedBy)
      implements GarbageReplyGenerationBuilder.With {}
}
