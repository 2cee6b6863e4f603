package dev.genlock.store.congestion;

import static dev.genlock.store.congestion.LinkThrottle.NO_REPLY_LIMIT;

import dev.genlock.protocol.transport.EventLoop;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * A token bucket for the bytes of read replies, which has no limit until {@link LinkThrottle}
 * reduces it. The public methods are thread-safe, and the others belong to the node loop.
 */
public final class ReplyBudget {
  private static final long MAX_BURST_NANOS = 50_000_000L;

  private final EventLoop loop;
  private final LongAdder sentBytes = new LongAdder();

  /** The time by which all replies so far would have been sent at the limit. */
  private final AtomicLong busyUntilNanos = new AtomicLong();

  private volatile long bytesPerSecond = NO_REPLY_LIMIT;

  public ReplyBudget(EventLoop loop) {
    this.loop = loop;
  }

  public boolean isExhausted() {
    return bytesPerSecond != NO_REPLY_LIMIT
        && busyUntilNanos.get() - loop.getNanoTime() > MAX_BURST_NANOS;
  }

  public void recordReplies(int byteCount, long nowNanos) {
    sentBytes.add(byteCount);
    long limit = bytesPerSecond;
    if (limit != NO_REPLY_LIMIT) {
      long costNanos = byteCount * 1_000_000_000L / limit;
      busyUntilNanos.updateAndGet(nanos -> nowNanos + Math.max(0, nanos - nowNanos) + costNanos);
    }
  }

  long takeSentBytes() {
    return sentBytes.sumThenReset();
  }

  void setLimit(long newBytesPerSecond) {
    if (bytesPerSecond == NO_REPLY_LIMIT) {
      busyUntilNanos.set(loop.getNanoTime());
    }
    bytesPerSecond = newBytesPerSecond;
  }
}
