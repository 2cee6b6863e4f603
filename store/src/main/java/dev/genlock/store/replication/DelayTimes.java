package dev.genlock.store.replication;

import static dev.genlock.core.image.LeaseTimes.MAX_RATE_RATIO;

import dev.genlock.protocol.transport.EventLoop;

/**
 * The delay between the commit of a delayed shard's entry and its <em>visibility time</em>, from
 * which reads return its rows. See journal/delayed-replicas.md.
 *
 * <p>An entry commits when the first voter applies it. If its primary decided it as a leased
 * reader, the visibility time is the later of {@link #computeFromDecision} and {@link
 * #computeFromCommit} on that primary's clock, and otherwise {@link #DELAY_NANOS} after the commit.
 * No entry is visible before its predecessor. The primary usually knows the exact time, and every
 * other process can bound it by {@link #MIN_DELAY_NANOS} and {@link #MAX_DELAY_NANOS}. A failover
 * therefore needs no agreement on times.
 */
public final class DelayTimes {
  static final long DELAY_NANOS = 500_000_000;

  /**
   * The interval of a delayed replica's polls, and the resolution of visibility times. Reads of a
   * row wait around each such time, so entries share them.
   */
  public static final long INTERVAL_NANOS = 100_000_000;

  /** A decision that is confirmed within this time determines the visibility time alone. */
  static final long CONFIRMATION_NANOS = 50_000_000;

  /** The least time from a commit to its visibility, on any clock. */
  static final long MIN_DELAY_NANOS = (long) ((DELAY_NANOS - CONFIRMATION_NANOS) / MAX_RATE_RATIO);

  /** The greatest time from a commit to its visibility, on any clock. */
  public static final long MAX_DELAY_NANOS =
      (long) ((DELAY_NANOS + INTERVAL_NANOS) * MAX_RATE_RATIO) + 1;

  private DelayTimes() {}

  /** Returns the first multiple of the interval that is the delay after {@code decisionNanos}. */
  static long computeFromDecision(long decisionNanos) {
    return decisionNanos + DELAY_NANOS + Math.floorMod(-decisionNanos, INTERVAL_NANOS);
  }

  /** Returns the time from {@code nowNanos} until half an interval before a visibility time. */
  public static long computeNextRoundDelay(long nowNanos) {
    return Math.floorMod(INTERVAL_NANOS / 2 - nowNanos, INTERVAL_NANOS);
  }

  /** Returns the earliest visibility time that a commit at {@code commitNanos} permits. */
  static long computeFromCommit(long commitNanos) {
    return commitNanos + DELAY_NANOS - CONFIRMATION_NANOS;
  }

  static long getLater(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
  }

  /** Runs {@code task} on {@code loop} once its clock shows {@code timeNanos}, possibly inline. */
  public static void runAt(EventLoop loop, long timeNanos, Runnable task) {
    long delayNanos = timeNanos - loop.getNanoTime();
    if (delayNanos <= 0) {
      task.run();
    } else {
      loop.schedule(delayNanos, () -> runAt(loop, timeNanos, task));
    }
  }

  /** Runs {@code task} once every entry that has committed by now is visible. */
  public static void runAfterMaxDelay(EventLoop loop, Runnable task) {
    runAt(loop, loop.getNanoTime() + MAX_DELAY_NANOS, task);
  }
}
