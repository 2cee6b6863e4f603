package dev.genlock.store.congestion;

import dev.genlock.protocol.transport.EventLoop;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A token bucket for the bytes of read replies, which has no limit until {@link LinkThrottle}
 * reduces it. The public methods are thread-safe, and the others belong to the protocol loop.
 */
public final class ReplyBudget {
  private static final Logger LOG = LoggerFactory.getLogger(ReplyBudget.class);
  private static final long NO_LIMIT = Long.MAX_VALUE;

  /** Fewer replies than this, 1 Mbit/s, cannot be the cause of a delay. */
  static final int MIN_BYTES_PER_SECOND = 125_000;

  private static final long MAX_BURST_NANOS = 50_000_000L;
  private static final double MAX_UNUSED_FACTOR = 1.2;

  private final EventLoop loop;
  private final LongAdder sentBytes = new LongAdder();

  /** The time by which all replies so far would have been sent at the limit. */
  private final AtomicLong busyUntilNanos = new AtomicLong();

  private volatile long bytesPerSecond = NO_LIMIT;

  public ReplyBudget(EventLoop loop) {
    this.loop = loop;
  }

  public boolean isExhausted() {
    return bytesPerSecond != NO_LIMIT
        && busyUntilNanos.get() - loop.getNanoTime() > MAX_BURST_NANOS;
  }

  public void recordReplies(int byteCount, long nowNanos) {
    sentBytes.add(byteCount);
    long limit = bytesPerSecond;
    if (limit != NO_LIMIT) {
      long costNanos = byteCount * 1_000_000_000L / limit;
      busyUntilNanos.updateAndGet(nanos -> nowNanos + Math.max(0, nanos - nowNanos) + costNanos);
    }
  }

  long takeSentBytes() {
    return sentBytes.sumThenReset();
  }

  void reduceLimit(double factor, double usedBytesPerSecond) {
    if (bytesPerSecond == NO_LIMIT) {
      LOG.warn("the network is congested; limiting read replies");
      busyUntilNanos.set(loop.getNanoTime());
    }
    double currentBytesPerSecond = Math.min((double) bytesPerSecond, usedBytesPerSecond);
    bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, (long) (factor * currentBytesPerSecond));
  }

  void raiseLimit(double factor, double usedBytesPerSecond) {
    long limit = bytesPerSecond;
    if (limit < MAX_UNUSED_FACTOR * usedBytesPerSecond) {
      bytesPerSecond = (long) (factor * limit);
    }
  }

  void removeLimit() {
    bytesPerSecond = NO_LIMIT;
  }
}
