package dev.genlock.store.congestion;

import dev.genlock.store.state.BatchLimits;

/**
 * The size of the log entries of this node's primaries. A shard has one uncommitted entry, so this
 * is the congestion window of replication. It starts small, and grows beyond that only while
 * entries fill it, so that the start of a load does not flood a slow link.
 */
public final class EntryBudget {
  private static final double MIN_FRACTION = 1 / 128.0;
  private static final double INITIAL_FRACTION = 1 / 16.0;

  private final BatchLimits maxLimits;
  private BatchLimits limits;
  private double fraction;
  private boolean wasFilled;

  EntryBudget(BatchLimits maxLimits) {
    this.maxLimits = maxLimits;
    setFraction(INITIAL_FRACTION);
  }

  public BatchLimits getLimits() {
    return limits;
  }

  /** Notes an entry that was computed from {@code inputBytes} of source rows. */
  public void recordEntry(int inputBytes) {
    wasFilled |= inputBytes >= limits.writeBytes() / 2;
  }

  void reduceLimit(double factor) {
    setFraction(Math.max(MIN_FRACTION, factor * fraction));
  }

  void raiseLimit(double factor) {
    if (wasFilled || fraction < INITIAL_FRACTION) {
      setFraction(Math.min(1, factor * fraction));
    }
  }

  private void setFraction(double newFraction) {
    fraction = newFraction;
    wasFilled = false;
    limits = maxLimits.scaleEntries(fraction);
  }
}
