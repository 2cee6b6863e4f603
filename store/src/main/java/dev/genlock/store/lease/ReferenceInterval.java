package dev.genlock.store.lease;

import static dev.genlock.core.image.LeaseTimes.MAX_RATE_RATIO;

/**
 * What this process knows of one reference clock: an interval {@code [earliest, latest]} that
 * contains its time. Each bound comes from the round trip that makes it tightest, and the interval
 * widens by 4% of the time since then.
 */
public final class ReferenceInterval {
  private final long referenceId;
  private boolean isKnown;
  private boolean hasConflict;

  // The reference showed at least lowerNanos at the local time lowerLocalNanos.
  private long lowerNanos;
  private long lowerLocalNanos;

  // The reference showed at most upperNanos at the local time upperLocalNanos.
  private long upperNanos;
  private long upperLocalNanos;

  /** The lease clock minus the local time, at the last sample. */
  private long suspendedNanos;

  public ReferenceInterval(long referenceId) {
    this.referenceId = referenceId;
  }

  public long getReferenceId() {
    return referenceId;
  }

  /** Returns whether there is a lower bound. */
  public boolean isKnown() {
    return isKnown;
  }

  /** Returns whether there is an upper bound, and no round trip has shown a wrong clock rate. */
  public boolean isBounded() {
    return isKnown && !hasConflict;
  }

  /** Returns the latest time that the reference may show at {@code localNanos}. */
  public long getLatestNanos(long localNanos) {
    return upperNanos + scaleUp(localNanos - upperLocalNanos);
  }

  /**
   * Returns the time on the lease clock before which the reference is certain not to show {@code
   * timeNanos}.
   */
  public long getEarliestArrivalNanos(long timeNanos) {
    return upperLocalNanos + suspendedNanos + scaleDown(timeNanos - upperNanos);
  }

  /** Returns the local time from which the reference is certain to have shown {@code timeNanos}. */
  public long getLatestArrivalNanos(long timeNanos) {
    return lowerLocalNanos + scaleUp(timeNanos - lowerNanos);
  }

  /** Widens the upper bound by a suspension. A sample from after it must follow. */
  public void updateSuspendedNanos(long newSuspendedNanos) {
    upperLocalNanos -= newSuspendedNanos - suspendedNanos;
    suspendedNanos = newSuspendedNanos;
  }

  /** The reference showed {@code timeNanos} between two local times. */
  public void addSample(long sentNanos, long timeNanos, long receivedNanos) {
    boolean isBelowLowerBound = isKnown && timeNanos - getEarliestNanos(sentNanos) < 0;
    hasConflict |= isBelowLowerBound || (isKnown && timeNanos - getLatestNanos(receivedNanos) > 0);
    if (!isKnown || isBelowLowerBound || timeNanos - getEarliestNanos(receivedNanos) > 0) {
      lowerNanos = timeNanos;
      lowerLocalNanos = receivedNanos;
    }
    if (!isKnown || timeNanos - getLatestNanos(sentNanos) < 0) {
      upperNanos = timeNanos;
      upperLocalNanos = sentNanos;
    }
    isKnown = true;
  }

  long getEarliestNanos(long localNanos) {
    return lowerNanos + scaleDown(localNanos - lowerLocalNanos);
  }

  /** Returns the most that one clock advances while another advances by {@code nanos}. */
  private static long scaleUp(long nanos) {
    return (long) Math.max(nanos * MAX_RATE_RATIO, nanos / MAX_RATE_RATIO) + 2;
  }

  /** Returns the least that one clock advances while another advances by {@code nanos}. */
  private static long scaleDown(long nanos) {
    return -scaleUp(-nanos);
  }
}
