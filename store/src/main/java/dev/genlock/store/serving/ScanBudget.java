package dev.genlock.store.serving;

import dev.genlock.protocol.transport.EventLoop;

/**
 * Divides one loop between the <i>costly</i> reads, which scan many events, and all other work. A
 * costly read begins only while the balance of time is positive, and only the time between batches
 * of aggregates restores it. An <i>update</i> adds one event to one accumulator.
 */
final class ScanBudget {
  static final long MAX_UPDATE_COUNT = 1 << 23;

  /** A request with at most this many is never delayed, and is not charged. */
  private static final long FREE_UPDATE_COUNT = 1 << 16;

  /** Stops a request on a node that is starved, or that has not compiled the scan yet. */
  private static final long MAX_REQUEST_NANOS = 250_000_000;

  /** The least that an update is charged, also on a simulated clock. */
  private static final long MIN_UPDATE_NANOS = 10;

  private static final long MAX_BALANCE_NANOS = 10_000_000;

  private final EventLoop loop;
  private long balanceNanos = MAX_BALANCE_NANOS;
  private long idleStartNanos;
  private long firstUpdateCount;
  private long costlyStartNanos;
  private boolean isCostly;

  /** What becomes of a request before its next row. */
  enum Verdict {
    CONTINUE,
    /** It may begin again once {@link #allowsCostlyRead}. */
    POSTPONE,
    TOO_SLOW,
    TOO_LARGE
  }

  ScanBudget(EventLoop loop) {
    this.loop = loop;
  }

  void beginIdleTime(long nowNanos) {
    idleStartNanos = nowNanos;
  }

  /** Restores the balance by the time since {@link #beginIdleTime} or the last call. */
  void endIdleTime() {
    if (balanceNanos < MAX_BALANCE_NANOS) {
      long nowNanos = loop.getNanoTime();
      balanceNanos = Math.min(MAX_BALANCE_NANOS, balanceNanos + nowNanos - idleStartNanos);
      idleStartNanos = nowNanos;
    }
  }

  boolean allowsCostlyRead() {
    return balanceNanos > 0;
  }

  /** In all calls, {@code updateCount} is the total of the loop. */
  void beginRequest(long updateCount) {
    firstUpdateCount = updateCount;
    isCostly = false;
  }

  Verdict checkRequest(long updateCount) {
    if (updateCount - firstUpdateCount <= FREE_UPDATE_COUNT) {
      return Verdict.CONTINUE;
    } else if (!allowsCostlyRead()) {
      return Verdict.POSTPONE;
    } else if (updateCount - firstUpdateCount > MAX_UPDATE_COUNT) {
      return Verdict.TOO_LARGE;
    }
    long nowNanos = loop.getNanoTime();
    costlyStartNanos = isCostly ? costlyStartNanos : nowNanos;
    isCostly = true;
    return nowNanos - costlyStartNanos > MAX_REQUEST_NANOS ? Verdict.TOO_SLOW : Verdict.CONTINUE;
  }

  void endRequest(long updateCount) {
    if (isCostly) {
      // A pause of the process must not refuse the next reads for as long again.
      long elapsedNanos = Math.min(loop.getNanoTime() - costlyStartNanos, 2 * MAX_REQUEST_NANOS);
      balanceNanos -= Math.max(elapsedNanos, (updateCount - firstUpdateCount) * MIN_UPDATE_NANOS);
    }
  }
}
