package dev.genlock.client.read;

/**
 * Reduces a client's rate of reads after nodes have refused one as OVERLOADED, because refusals use
 * the saturated link too. They are prompt, so a limit on the reads in flight would not reduce them.
 * Loop only.
 */
final class RefusalThrottle {
  private static final double CUT_FACTOR = 0.7;

  /** Refusals that are this close have the same cause. */
  private static final long MIN_CUT_INTERVAL_NANOS = 200_000_000L;

  /** After a cut the rate grows slowly at first, doubles in this time, and then accelerates. */
  private static final long DOUBLING_NANOS = 2_000_000_000L;

  private static final long DURATION_NANOS = 2 * DOUBLING_NANOS;

  private static final long RATE_HISTORY_NANOS = 1_000_000_000L;
  private static final long MAX_BURST_NANOS = 100_000_000L;
  private static final int MIN_BURST_COUNT = 3;
  private static final double MIN_CALLS_PER_NANO = 1e-9;

  private long cutNanos;
  private double callsPerNano;
  private double tokenCount;
  private long refillNanos;
  private long historyStartNanos;
  private double recentCallCount;

  RefusalThrottle(long nowNanos) {
    cutNanos = nowNanos - DURATION_NANOS;
    historyStartNanos = nowNanos - RATE_HISTORY_NANOS / 2;
  }

  boolean isActive(long nowNanos) {
    return nowNanos - cutNanos < DURATION_NANOS;
  }

  boolean tryAcquire(long nowNanos) {
    if (isActive(nowNanos)) {
      double age = (double) (nowNanos - cutNanos) / DOUBLING_NANOS;
      double rate = callsPerNano * (1 + age * age * age);
      tokenCount =
          Math.min(
              MIN_BURST_COUNT + rate * MAX_BURST_NANOS,
              tokenCount + rate * (nowNanos - refillNanos));
      refillNanos = nowNanos;
      if (tokenCount < 1) {
        return false;
      }
      tokenCount--;
    }
    if (nowNanos - historyStartNanos > RATE_HISTORY_NANOS) {
      recentCallCount = computeRecentRate(nowNanos) * RATE_HISTORY_NANOS / 2;
      historyStartNanos = nowNanos - RATE_HISTORY_NANOS / 2;
    }
    recentCallCount++;
    return true;
  }

  void recordRefusal(long nowNanos) {
    if (nowNanos - cutNanos >= MIN_CUT_INTERVAL_NANOS) {
      callsPerNano = Math.max(MIN_CALLS_PER_NANO, CUT_FACTOR * computeRecentRate(nowNanos));
      cutNanos = nowNanos;
      refillNanos = nowNanos;
    }
  }

  private double computeRecentRate(long nowNanos) {
    return recentCallCount / (nowNanos - historyStartNanos);
  }
}
