package dev.genlock.client.connection;

import dev.genlock.protocol.transport.EventLoop;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One timer that serves many deadlines: it fires at the earliest one requested. Loop only. */
public final class EarliestTimer {
  /** Deadlines that are this close share a firing, which may therefore be this late. */
  private static final long RESOLUTION_NANOS = 500_000L;

  private final EventLoop loop;
  private final LongConsumer action;
  private EventLoop.@Nullable Timer timer;
  private long dueNanos;

  /** {@code action} receives the time that was due, and must request its next deadline again. */
  public EarliestTimer(EventLoop loop, LongConsumer action) {
    this.loop = loop;
    this.action = action;
  }

  public void requestFiring(long deadlineNanos) {
    if (timer != null) {
      if (dueNanos - deadlineNanos <= RESOLUTION_NANOS) {
        return;
      }
      timer.cancel();
    }
    long nowNanos = loop.getNanoTime();
    long delayNanos = Math.max(RESOLUTION_NANOS, deadlineNanos - nowNanos);
    dueNanos = nowNanos + delayNanos;
    timer = loop.schedule(delayNanos, this::fire);
  }

  /** Discards all requested deadlines. */
  public void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void fire() {
    timer = null;
    action.accept(dueNanos);
  }
}
