package dev.genlock.client.overload;

import dev.genlock.client.connection.NodeLink;

/**
 * The one owner of a client's overload state. Loop only.
 *
 * <p>Two signals cut one {@link CubicRate}. After a standing queue, the rate times the target delay
 * limits the reads in flight. Refusals are prompt, so that limit would not reduce them: after one,
 * reads are also paced at the rate. See journal/client-overload.md.
 */
public final class OverloadController {
  private static final long MIN_TARGET_NANOS = 20_000_000L;

  /** The part of a round trip that each row of a large call explains. */
  private static final long NANOS_PER_ROW = 1_000L;

  private static final long LIMIT_DURATION_NANOS = 2 * CubicRate.RECOVERY_NANOS;
  private static final long PACING_DURATION_NANOS = 4 * CubicRate.RECOVERY_NANOS;
  private static final long MAX_BURST_QUEUE_AGE_NANOS = 1_500_000_000L;
  private static final long RATE_HISTORY_NANOS = 1_000_000_000L;
  private static final long MAX_BURST_NANOS = 100_000_000L;
  private static final int MIN_BURST_COUNT = 3;

  private final long timeoutNanos;
  private final long targetNanos;
  private final QueueDetector detector;
  private final CubicRate rate;
  private final HedgeDelay hedgeDelay;
  private final RetryBudget budget = new RetryBudget();

  private LoadState state = LoadState.NORMAL;
  private boolean paced;
  private int inFlightCount;
  private long windowFullNanos;
  private long sheddingEndNanos;

  /**
   * The replies within the target delay since the last standing queue. Each adds a read to the
   * window, because a delay that was not this client's queue leaves the rate far too low.
   */
  private long slowStartCount;

  private long answeredCount;
  private double tokenCount;
  private long refillNanos;
  private long historyStartNanos;
  private double recentSentCount;

  public OverloadController(long timeoutNanos, long nowNanos) {
    this.timeoutNanos = timeoutNanos;
    targetNanos = Math.max(timeoutNanos / 16, Math.min(MIN_TARGET_NANOS, timeoutNanos / 4));
    detector = new QueueDetector(targetNanos, timeoutNanos / 2, nowNanos);
    rate = new CubicRate(nowNanos);
    windowFullNanos = nowNanos;
    sheddingEndNanos = nowNanos - PACING_DURATION_NANOS;
    hedgeDelay = new HedgeDelay(timeoutNanos, nowNanos);
    historyStartNanos = nowNanos - RATE_HISTORY_NANOS / 2;
  }

  public LoadState getState(long nowNanos) {
    if (state != LoadState.NORMAL
        && rate.getAgeNanos(nowNanos) >= (paced ? PACING_DURATION_NANOS : LIMIT_DURATION_NANOS)
        && nowNanos - windowFullNanos >= CubicRate.RECOVERY_NANOS) {
      if (state == LoadState.SHEDDING) {
        sheddingEndNanos = nowNanos;
      }
      state = LoadState.NORMAL;
      paced = false;
    }
    return state;
  }

  /** Returns false if a new call exceeds the paced rate, and must be shed. */
  public boolean tryAcquireRate(long nowNanos) {
    if (getState(nowNanos) != LoadState.NORMAL && paced) {
      double readsPerNano = rate.computeReadsPerNano(nowNanos);
      tokenCount =
          Math.min(
              MIN_BURST_COUNT + readsPerNano * MAX_BURST_NANOS,
              tokenCount + readsPerNano * (nowNanos - refillNanos));
      refillNanos = nowNanos;
      if (tokenCount < 1) {
        return false;
      }
      tokenCount--;
    }
    budget.recordCall();
    if (nowNanos - historyStartNanos > RATE_HISTORY_NANOS) {
      recentSentCount = computeSentRate(nowNanos) * RATE_HISTORY_NANOS / 2;
      historyStartNanos = nowNanos - RATE_HISTORY_NANOS / 2;
    }
    recentSentCount++;
    return true;
  }

  /** Returns whether one more call may be in flight, until {@link #releaseWindow}. */
  public boolean tryAcquireWindow(long nowNanos) {
    if (state != LoadState.NORMAL && inFlightCount >= computeWindow(nowNanos)) {
      windowFullNanos = nowNanos;
      return false;
    }
    inFlightCount++;
    return true;
  }

  public void releaseWindow() {
    inFlightCount--;
  }

  private long computeWindow(long nowNanos) {
    return Math.max(1, (long) (rate.computeReadsPerNano(nowNanos) * detector.getTargetNanos()))
        + slowStartCount;
  }

  private double computeSentRate(long nowNanos) {
    return recentSentCount / (nowNanos - historyStartNanos);
  }

  /**
   * Returns whether a call that has waited for the window for {@code waitedNanos} must be shed. A
   * burst is only delayed, but a queue that has not been empty for long is cut to the target delay.
   */
  public boolean shouldShed(long waitedNanos, long queueAgeNanos) {
    if (state == LoadState.LIMITED && queueAgeNanos >= MAX_BURST_QUEUE_AGE_NANOS) {
      state = LoadState.SHEDDING;
    }
    return switch (state) {
      case NORMAL -> false;
      case LIMITED -> waitedNanos >= timeoutNanos - targetNanos;
      case SHEDDING -> waitedNanos >= targetNanos;
    };
  }

  /** Returns the longest time between two evaluations of {@link #shouldShed} for a waiting call. */
  public long getQueueCheckIntervalNanos() {
    return targetNanos / 2;
  }

  /** Returns the number of calls of {@link #recordAnswer}. */
  public long getAnsweredCount() {
    return answeredCount;
  }

  /**
   * Records the slowest round trip of a call, which was sent when {@link #getAnsweredCount}
   * returned {@code answeredCountAtSend}.
   */
  public void recordAnswer(
      long roundTripNanos, int rowCount, long answeredCountAtSend, long nowNanos) {
    answeredCount++;
    if (detector.recordRoundTrip(roundTripNanos - rowCount * NANOS_PER_ROW, nowNanos)) {
      // As in CoDel, a queue that returns soon is the same overload, and not a new burst.
      if (roundTripNanos >= timeoutNanos || nowNanos - sheddingEndNanos < PACING_DURATION_NANOS) {
        state = LoadState.SHEDDING;
      } else if (getState(nowNanos) == LoadState.NORMAL) {
        state = LoadState.LIMITED;
      }
      slowStartCount = 0;
      rate.recordCongestion(
          (double) (answeredCount - answeredCountAtSend) / roundTripNanos, nowNanos);
    } else if (roundTripNanos <= targetNanos) {
      slowStartCount++;
    }
  }

  /** Records that a call failed because nodes refused it as OVERLOADED. */
  public void recordRefusal(long nowNanos) {
    rate.recordCongestion(computeSentRate(nowNanos), nowNanos);
    state = LoadState.SHEDDING;
    if (!paced) {
      paced = true;
      refillNanos = nowNanos;
    }
  }

  /** Records the round trip of a reply that a call used. */
  public void recordReply(long roundTripNanos, int rowCount, long nowNanos) {
    hedgeDelay.recordRoundTrip(roundTripNanos - rowCount * NANOS_PER_ROW, nowNanos);
  }

  /** Records that a late read was sent to another reader. */
  public void recordHedge() {
    hedgeDelay.recordHedge();
  }

  /** Records that a call used the reply to a hedge. */
  public void recordWonHedge() {
    hedgeDelay.recordWonHedge();
  }

  public long getHedgeDelayNanos(int rowCount) {
    return hedgeDelay.getDelayNanos() + rowCount * NANOS_PER_ROW;
  }

  /** Returns whether keys that were sent to {@code link} may be sent again, and charges for it. */
  public boolean tryAcquireRetry(RetryReason reason, NodeLink link, long nowNanos) {
    return budget.tryAcquire(reason, link, getState(nowNanos));
  }

  public void recordRecovery(NodeLink link) {
    budget.recordRecovery(link);
  }
}
