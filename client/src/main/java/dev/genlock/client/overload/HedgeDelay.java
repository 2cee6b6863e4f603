package dev.genlock.client.overload;

/**
 * Estimates when a read is late: after a multiple of the 95th percentile of the slowest round trip
 * in each 10 ms. Only the replies that a call used are sampled, so one slow node does not raise it,
 * but general congestion does.
 *
 * <p>A busy client's reads are late in batches. With a step for each read, the estimate would
 * forget one batch before the next, and hedge all of them. See journal/read-capacity.md.
 *
 * <p>The multiple grows with the replies in those 10 ms, from 1.1 to 2. A needless hedge costs a
 * quiet client one frame, but moves a busy client's whole batch to a node that is probably as busy.
 * It also grows while fewer than half of the recent hedges win, since they then follow jitter and
 * not stalls.
 */
final class HedgeDelay {
  private static final long MIN_DELAY_NANOS = 3_000_000L;
  private static final long INTERVAL_NANOS = 10_000_000L;

  private static final double BUSY_REPLY_COUNT = 10;
  private static final double HEDGE_WEIGHT = 1.0 / 8;

  private final long maxDelayNanos;
  private long percentileNanos = MIN_DELAY_NANOS / 2;
  private long intervalEndNanos;
  private boolean hasIncreasedInInterval;
  private int intervalReplyCount;
  private double meanReplyCount = BUSY_REPLY_COUNT;
  private double wonHedgeShare;
  private long delayNanos = MIN_DELAY_NANOS;

  HedgeDelay(long readTimeoutNanos, long nowNanos) {
    maxDelayNanos = Math.max(MIN_DELAY_NANOS, readTimeoutNanos / 4);
    intervalEndNanos = nowNanos;
  }

  long getDelayNanos() {
    return delayNanos;
  }

  void recordHedge() {
    wonHedgeShare *= 1 - HEDGE_WEIGHT;
  }

  void recordWonHedge() {
    wonHedgeShare = Math.min(1, wonHedgeShare + HEDGE_WEIGHT);
  }

  void recordRoundTrip(long roundTripNanos, long nowNanos) {
    boolean startsInterval = nowNanos - intervalEndNanos >= 0;
    if (startsInterval) {
      intervalEndNanos = nowNanos + INTERVAL_NANOS;
      hasIncreasedInInterval = false;
      meanReplyCount += (intervalReplyCount - meanReplyCount) / 16;
      intervalReplyCount = 0;
    }
    intervalReplyCount++;
    // The steps balance when 1 interval in 17 has a sample above the estimate. A sample far below
    // it takes a larger step, so that a client soon forgets a pause.
    if (roundTripNanos > percentileNanos && !hasIncreasedInInterval) {
      hasIncreasedInInterval = true;
      percentileNanos = Math.min(maxDelayNanos, percentileNanos + (percentileNanos >> 4));
    } else if (startsInterval) {
      long stepNanos = percentileNanos >> (roundTripNanos < percentileNanos / 8 ? 5 : 8);
      percentileNanos = Math.max(MIN_DELAY_NANOS / 2, percentileNanos - stepNanos);
    } else {
      return;
    }
    double busyShare = Math.min(1, meanReplyCount / BUSY_REPLY_COUNT);
    double multiple = 1 + Math.max(busyShare, 1 - 2 * wonHedgeShare);
    delayNanos =
        Math.max(MIN_DELAY_NANOS, Math.min(maxDelayNanos, (long) (multiple * percentileNanos)));
  }
}
