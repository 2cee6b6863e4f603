package dev.genlock.store.serving;

/** The recent rate of a counter, as an exponentially weighted mean over about a second. */
final class RateMeter {
  private static final double TIME_CONSTANT_SECONDS = 1;

  private double lastCount;
  private long lastNanos;
  private volatile double ratePerSecond;

  RateMeter(long nowNanos) {
    lastNanos = nowNanos;
  }

  /** Records the counter's value. Called by one thread. */
  void recordCount(double count, long nowNanos) {
    double seconds = (nowNanos - lastNanos) / 1e9;
    ratePerSecond =
        (ratePerSecond * TIME_CONSTANT_SECONDS + count - lastCount)
            / (TIME_CONSTANT_SECONDS + seconds);
    lastCount = count;
    lastNanos = nowNanos;
  }

  /** Thread-safe. */
  long getRatePerSecond() {
    return Math.round(ratePerSecond);
  }
}
