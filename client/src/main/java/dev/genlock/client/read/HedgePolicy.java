package dev.genlock.client.read;

/**
 * Decides when a read is late and whether the client may spend another message on it. Loop only.
 *
 * <p>The delay is twice a running estimate of the 95th percentile round trip. Only the replies that
 * a call used are sampled, so one slow node does not raise it, but general congestion does. Hedges
 * and repeated retries share a token bucket, which bounds them at a tenth of the calls.
 */
final class HedgePolicy {
  private static final long MIN_DELAY_NANOS = 3_000_000L;
  private static final long NANOS_PER_ROW = 1_000L;
  private static final int CREDITS_PER_TOKEN = 10;
  private static final int MAX_CREDITS = 100 * CREDITS_PER_TOKEN;

  /** Lets a client whose few calls all fail keep retrying, 20 times a second. */
  private static final long FREE_RETRY_INTERVAL_NANOS = 50_000_000L;

  private final long maxDelayNanos;
  private long percentileNanos = MIN_DELAY_NANOS / 2;
  private long credits = MAX_CREDITS;
  private long freeRetryNanos;

  HedgePolicy(long readTimeoutNanos, long nowNanos) {
    maxDelayNanos = Math.max(MIN_DELAY_NANOS, readTimeoutNanos / 4);
    freeRetryNanos = nowNanos;
  }

  long getDelayNanos(int rowCount) {
    return 2 * percentileNanos + rowCount * NANOS_PER_ROW;
  }

  void recordRoundTrip(long roundTripNanos, int rowCount) {
    // The steps balance when 1 sample in 17 is above the estimate. One far below it takes a larger
    // step, so that a client with few reads soon forgets a pause.
    long sampleNanos = roundTripNanos - rowCount * NANOS_PER_ROW;
    if (sampleNanos > percentileNanos) {
      percentileNanos = Math.min(maxDelayNanos / 2, percentileNanos + (percentileNanos >> 4));
    } else {
      long stepNanos = percentileNanos >> (sampleNanos < percentileNanos / 8 ? 5 : 8);
      percentileNanos = Math.max(MIN_DELAY_NANOS / 2, percentileNanos - stepNanos);
    }
  }

  void recordCall() {
    credits = Math.min(MAX_CREDITS, credits + 1);
  }

  /** Returns whether a call that has backed off may be sent again, and charges for it. */
  boolean tryAcquireRetry(long nowNanos) {
    if (nowNanos - freeRetryNanos >= FREE_RETRY_INTERVAL_NANOS) {
      freeRetryNanos = nowNanos;
    } else if (hasToken()) {
      spendToken();
    } else {
      return false;
    }
    return true;
  }

  boolean hasToken() {
    return credits >= CREDITS_PER_TOKEN;
  }

  void spendToken() {
    credits -= CREDITS_PER_TOKEN;
  }
}
