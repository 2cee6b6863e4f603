package dev.genlock.store.congestion;

import dev.genlock.store.state.BatchLimits;

/**
 * The size of the log entries of this node's primaries. A shard has one uncommitted entry, so this
 * is the congestion window of replication. Thread-safe.
 */
public final class EntryBudget {
  private final BatchLimits maxLimits;
  private volatile BatchLimits limits;
  private volatile boolean wasFilled;

  EntryBudget(BatchLimits maxLimits, double fraction) {
    this.maxLimits = maxLimits;
    setFraction(fraction);
  }

  public BatchLimits getLimits() {
    return limits;
  }

  /** Notes an entry that was computed from {@code inputBytes} of source rows. */
  public void recordEntry(int inputBytes) {
    if (inputBytes >= limits.writeBytes() / 2) {
      wasFilled = true;
    }
  }

  boolean wasFilled() {
    return wasFilled;
  }

  void setFraction(double fraction) {
    wasFilled = false;
    limits = maxLimits.scaleEntries(fraction);
  }
}
