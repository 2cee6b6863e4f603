package dev.genlock.core.image;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * The replacement of all shards of a keyspace by a different number of new ones. Reads continue
 * throughout. Writes are refused, and retried by clients, from SEALED until the reshard ends.
 *
 * @param idleShardIds the slots that clients do not use: the new ones, and after the switch the old
 * @param phaseEpoch the epoch at which {@code phase} began
 * @param blocksErasures true while the copy is complete, and the shards finish their erasures for
 *     the seal. New ones are refused, as in the later phases.
 */
public record Reshard(
    List<Integer> idleShardIds,
    Phase phase,
    long phaseEpoch,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean blocksErasures) {
  public Reshard(List<Integer> idleShardIds, Phase phase, long phaseEpoch) {
    this(idleShardIds, phase, phaseEpoch, false);
  }

  /** COPYING leads to SEALED, which leads to SWITCHED or, after a timeout, back to COPYING. */
  public enum Phase {
    /** The old primaries copy their source rows and forward their writes to the new shards. */
    COPYING,
    /** The old primaries refuse writes and deliver what they have not yet forwarded. */
    SEALED,
    /**
     * The new shards serve. The old ones may answer under older leases, so both must stay equal
     * until their readers have acknowledged the switch, at most for one fence time. The old ones
     * are then removed.
     */
    SWITCHED
  }

  /**
   * The end of a reshard that did not complete.
   *
   * @param memoryLimitBytes the registry starts no reshard of the keyspace by itself until the
   *     store nodes together have more table memory than this
   */
  public record Cancellation(int shardCount, String reason, long memoryLimitBytes) {}
}
