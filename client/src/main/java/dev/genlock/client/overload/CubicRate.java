package dev.genlock.client.overload;

/**
 * The permitted rate of reads after a congestion event, on the curve of CUBIC (RFC 9438): it falls
 * to 70% of the rate at the event, returns to it in a second, and then grows ever faster.
 */
final class CubicRate {
  static final long RECOVERY_NANOS = 1_000_000_000L;

  private static final double BETA = 0.7;

  /** Events that are this close have the same cause. */
  private static final long MIN_CUT_INTERVAL_NANOS = 200_000_000L;

  private static final double MIN_READS_PER_NANO = 1e-9;

  private long cutNanos;
  private double peakReadsPerNano = MIN_READS_PER_NANO;

  CubicRate(long nowNanos) {
    cutNanos = nowNanos - 100 * RECOVERY_NANOS;
  }

  void recordCongestion(double readsPerNano, long nowNanos) {
    if (getAgeNanos(nowNanos) >= MIN_CUT_INTERVAL_NANOS) {
      peakReadsPerNano = Math.max(MIN_READS_PER_NANO, readsPerNano);
      cutNanos = nowNanos;
    }
  }

  long getAgeNanos(long nowNanos) {
    return nowNanos - cutNanos;
  }

  double computeReadsPerNano(long nowNanos) {
    double time = (double) getAgeNanos(nowNanos) / RECOVERY_NANOS - 1;
    return peakReadsPerNano * (1 + (1 - BETA) * time * time * time);
  }
}
