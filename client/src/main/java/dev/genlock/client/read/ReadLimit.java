package dev.genlock.client.read;

/**
 * Derives the limit on a client's reads in flight from their round trips. Loop only.
 *
 * <p>There is no limit until over a quarter of the round trips exceed a threshold in two
 * consecutive intervals of that length. The limit is then the number of reads that the nodes answer
 * in three quarters of the threshold, which keeps them busy, and grows while replies are timely. If
 * several cuts in a row leave every round trip slow, and none was timely for a long time, queues
 * are not the cause, and the threshold doubles.
 */
final class ReadLimit {
  /** Below this the measured rate is too noisy to follow, so a cut halves the limit instead. */
  private static final int GRADUAL_CUT_LIMIT = 16;

  private static final int NO_LIMIT = Integer.MAX_VALUE;
  private static final int MAX_INEFFECTIVE_CUT_COUNT = 5;

  /** A shared queue drains only once most clients have cut their limits, which takes seconds. */
  private static final long MIN_SLOW_PATH_NANOS = 20_000_000_000L;

  private static final long CONGESTION_HISTORY_NANOS = 1_000_000_000L;

  private final long baseThresholdNanos;
  private final long timeoutNanos;
  private long thresholdNanos;
  private int limit = NO_LIMIT;
  private int inFlightCount;
  private boolean wasSlow;
  private long timelyReplyNanos;
  private long cutNanos;
  private int ineffectiveCutCount;

  // The current interval.
  private long intervalStartNanos;
  private int replyCount;
  private int slowReplyCount;
  private long maxRoundTripNanos;

  ReadLimit(long baseThresholdNanos, long timeoutNanos, long nowNanos) {
    this.baseThresholdNanos = baseThresholdNanos;
    this.timeoutNanos = timeoutNanos;
    thresholdNanos = baseThresholdNanos;
    intervalStartNanos = nowNanos;
    timelyReplyNanos = nowNanos - MIN_SLOW_PATH_NANOS;
    cutNanos = nowNanos - CONGESTION_HISTORY_NANOS;
  }

  boolean tryAcquire() {
    if (inFlightCount >= limit) {
      return false;
    }
    inFlightCount++;
    return true;
  }

  void release() {
    inFlightCount--;
  }

  /**
   * Ends a limit that is not reached and was last cut a timeout ago, and returns whether it did.
   */
  boolean tryEnd(long nowNanos) {
    if (limit == NO_LIMIT || inFlightCount >= limit || nowNanos - cutNanos < timeoutNanos) {
      return false;
    }
    limit = NO_LIMIT;
    wasSlow = false;
    startInterval(nowNanos);
    return true;
  }

  void recordRoundTrip(long roundTripNanos, long nowNanos) {
    replyCount++;
    if (roundTripNanos > thresholdNanos) {
      slowReplyCount++;
    } else {
      timelyReplyNanos = nowNanos;
    }
    maxRoundTripNanos = Math.max(maxRoundTripNanos, roundTripNanos);
    if (nowNanos - intervalStartNanos >= thresholdNanos) {
      endInterval(nowNanos);
    }
  }

  /**
   * Without this, calls that wait for an unavailable shard could hold the whole limit. After slow
   * replies, however, the absence of replies shows no improvement.
   */
  void endIntervalIfOverdue(long nowNanos) {
    if (nowNanos - intervalStartNanos
        >= 2 * (wasSlow && replyCount == 0 ? timeoutNanos : thresholdNanos)) {
      endInterval(nowNanos);
    }
  }

  boolean isCongested(long nowNanos) {
    return (wasSlow && limit != NO_LIMIT && inFlightCount > 0)
        || nowNanos - cutNanos < CONGESTION_HISTORY_NANOS;
  }

  private void endInterval(long nowNanos) {
    boolean isSlow = slowReplyCount > replyCount / 4;
    adjustThreshold(isSlow, nowNanos);
    if (isSlow && (wasSlow || limit != NO_LIMIT)) {
      double repliesPerNano = (double) replyCount / (nowNanos - intervalStartNanos);
      int minLimit = Math.max(1, Math.min(GRADUAL_CUT_LIMIT, Math.min(limit / 2, inFlightCount)));
      cutNanos = nowNanos;
      limit = (int) Math.max(minLimit, repliesPerNano * thresholdNanos * 3 / 4);
    } else if (limit != NO_LIMIT) {
      limit = (int) Math.min(NO_LIMIT - 1, limit + Math.max(1L, limit / 4));
    }
    wasSlow = isSlow;
    startInterval(nowNanos);
  }

  private void adjustThreshold(boolean isSlow, long nowNanos) {
    // A cut can show its effect only after the calls above the limit have finished.
    boolean hasBacklog = limit == NO_LIMIT || inFlightCount > 2L * limit;
    boolean wasCutIneffective =
        isSlow && !hasBacklog && nowNanos - timelyReplyNanos >= MIN_SLOW_PATH_NANOS;
    ineffectiveCutCount = wasCutIneffective ? ineffectiveCutCount + 1 : 0;
    if (ineffectiveCutCount == MAX_INEFFECTIVE_CUT_COUNT) {
      ineffectiveCutCount = 0;
      thresholdNanos = Math.max(thresholdNanos, Math.min(timeoutNanos, 2 * thresholdNanos));
    } else if (replyCount > 0 && maxRoundTripNanos < thresholdNanos / 4) {
      thresholdNanos = Math.max(baseThresholdNanos, thresholdNanos / 2);
    }
  }

  private void startInterval(long nowNanos) {
    intervalStartNanos = nowNanos;
    replyCount = 0;
    slowReplyCount = 0;
    maxRoundTripNanos = 0;
  }
}
