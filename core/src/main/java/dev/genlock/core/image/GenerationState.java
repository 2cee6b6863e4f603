package dev.genlock.core.image;

/**
 * The life cycle of a view generation: BACKFILLING, READY, LAPSED, RETIRED. A backfill can be
 * stopped before it is READY, and LAPSED returns to BACKFILLING through a new backfill.
 */
public enum GenerationState {
  /** Maintained, but some shard has not committed its backfill or the source is incomplete. */
  BACKFILLING,
  /** Maintained and complete: the only readable state. */
  READY,
  /** No longer maintained. Shards drop its rows one fence time after this state commits. */
  LAPSED,
  /** Ended permanently. Only the definition is kept. */
  RETIRED;

  public boolean isMaintained() {
    return this == BACKFILLING || this == READY;
  }
}
