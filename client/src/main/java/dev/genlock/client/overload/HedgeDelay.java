package dev.genlock.client.overload;

/**
 * Estimates when a read is late: after twice the 95th percentile of the slowest round trip in each
 * 10 ms. Only the replies that a call used are sampled, so one slow node does not raise it, but
 * general congestion does.
 *
 * <p>A busy client's reads are late in batches. With a step for each read, the estimate would
 * forget one batch before the next, and hedge all of them. See journal/read-capacity.md.
 */
final class HedgeDelay {
  private static final long MIN_DELAY_NANOS = 3_000_000L;
  private static final long INTERVAL_NANOS = 10_000_000L;

  private final long maxDelayNanos;
  private long percentileNanos = MIN_DELAY_NANOS / 2;
  private long intervalEndNanos;
  private boolean hasRisenInInterval;

  HedgeDelay(long readTimeoutNanos, long nowNanos) {
    maxDelayNanos = Math.max(MIN_DELAY_NANOS, readTimeoutNanos / 4);
    intervalEndNanos = nowNanos;
  }

  long getDelayNanos() {
    return 2 * percentileNanos;
  }

  void recordRoundTrip(long roundTripNanos, long nowNanos) {
    boolean startsInterval = nowNanos - intervalEndNanos >= 0;
    if (startsInterval) {
      intervalEndNanos = nowNanos + INTERVAL_NANOS;
      hasRisenInInterval = false;
    }
    // The steps balance when 1 interval in 17 has a sample above the estimate. A sample far below
    // it
    // takes a larger step, so that a client soon forgets a pause.
    if (roundTripNanos > percentileNanos && !hasRisenInInterval) {
      hasRisenInInterval = true;
      percentileNanos = Math.min(maxDelayNanos / 2, percentileNanos + (percentileNanos >> 4));
    } else if (startsInterval) {
      long stepNanos = percentileNanos >> (roundTripNanos < percentileNanos / 8 ? 5 : 8);
      percentileNanos = Math.max(MIN_DELAY_NANOS / 2, percentileNanos - stepNanos);
    }
  }
}
