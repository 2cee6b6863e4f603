package dev.genlock.client.overload;

/**
 * Estimates when a read is late: after twice the 95th percentile round trip. Only the replies that
 * a call used are sampled, so one slow node does not raise it, but general congestion does.
 */
final class HedgeDelay {
  private static final long MIN_DELAY_NANOS = 3_000_000L;

  private final long maxDelayNanos;
  private long percentileNanos = MIN_DELAY_NANOS / 2;

  HedgeDelay(long readTimeoutNanos) {
    maxDelayNanos = Math.max(MIN_DELAY_NANOS, readTimeoutNanos / 4);
  }

  long getDelayNanos() {
    return 2 * percentileNanos;
  }

  void recordRoundTrip(long roundTripNanos) {
    // The steps balance when 1 sample in 17 is above the estimate. One far below it takes a larger
    // step, so that a client with few reads soon forgets a pause.
    if (roundTripNanos > percentileNanos) {
      percentileNanos = Math.min(maxDelayNanos / 2, percentileNanos + (percentileNanos >> 4));
    } else {
      long stepNanos = percentileNanos >> (roundTripNanos < percentileNanos / 8 ? 5 : 8);
      percentileNanos = Math.max(MIN_DELAY_NANOS / 2, percentileNanos - stepNanos);
    }
  }
}
