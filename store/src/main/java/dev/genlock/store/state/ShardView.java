package dev.genlock.store.state;

/**
 * A view generation that a shard has maintained without interruption since it started it. It has no
 * rows of its own: reads compute them from the records of its source.
 */
public final class ShardView {
  private final int id;
  private final int sourceId;
  long backfillEpoch;
  long completedEpoch;

  ShardView(int id, int sourceId) {
    this.id = id;
    this.sourceId = sourceId;
  }

  public int getId() {
    return id;
  }

  public int getSourceId() {
    return sourceId;
  }

  /** Returns the epoch of the newest backfill that started. */
  public long getBackfillEpoch() {
    return backfillEpoch;
  }

  /** Returns the epoch of the newest backfill that ended, or 0. */
  public long getCompletedEpoch() {
    return completedEpoch;
  }
}
