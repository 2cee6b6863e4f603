package dev.genlock.protocol.admin;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every unretired generation, and whether the collection retires it. */
public record GarbageReply(long epoch, long freedBytes, List<Generation> generations) {

  /**
   * A source or view generation.
   *
   * @param kind {@code source} or {@code view}
   * @param byteCount the memory of one replica
   * @param pinnedBy the reasons why it is kept; empty if {@code retired}
   */
  public record Generation(
      String kind,
      String name,
      int generation,
      long byteCount,
      @Nullable Instant lastRead,
      boolean retired,
      List<String> pinnedBy) {}
}
