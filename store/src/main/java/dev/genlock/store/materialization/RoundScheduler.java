package dev.genlock.store.materialization;

import dev.genlock.protocol.transport.EventLoop;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the node builds its next entries, and holds the writes that arrive until then.
 *
 * <p>Rounds start at multiples of their interval in wall time. The rounds of all nodes thus
 * coincide, and a voter saves the entries of all its primaries with one disk sync. A wrong wall
 * clock costs only that sharing. The interval grows with the entries of the last round, and an idle
 * node starts a round at once. See journal/write-path.md.
 */
final class RoundScheduler {
  static final long MAX_INTERVAL_NANOS = 8_000_000;
  private static final long INTERVAL_PER_ENTRY_NANOS = 2_000_000;

  private final EventLoop loop;
  private final int maxArrivalBytes;
  private final IntSupplier round;
  private final ConcurrentLinkedQueue<Arrival> arrivals = new ConcurrentLinkedQueue<>();

  /** True while a round is certain to follow, so that an arrival need not wake the loop. */
  private final AtomicBoolean pollsArrivals = new AtomicBoolean();

  private EventLoop.@Nullable Timer timer;
  private long nextRoundNanos;
  private boolean hasWork;
  private boolean isRunning;
  private boolean skipsInterval;

  private record Arrival(int byteCount, Runnable task) {}

  /**
   * @param maxArrivalBytes one round takes arrivals until they reach this size
   * @param round builds entries, and returns their count
   */
  RoundScheduler(EventLoop loop, int maxArrivalBytes, IntSupplier round) {
    this.loop = loop;
    this.maxArrivalBytes = maxArrivalBytes;
    this.round = round;
    nextRoundNanos = loop.getNanoTime();
  }

  /** Runs {@code task} on the loop at the start of the next round. Thread-safe. */
  void addArrival(int byteCount, Runnable task) {
    arrivals.add(new Arrival(byteCount, task));
    if (!pollsArrivals.getAndSet(true)) {
      loop.execute(this::startTimer);
    }
  }

  void requestRound() {
    hasWork = true;
    startTimer();
  }

  /** Starts a round in the loop's next pass, because a full batch is waiting. */
  void requestImmediateRound() {
    if (!skipsInterval && timer != null) {
      timer.cancel();
      timer = null;
    }
    skipsInterval = true;
    requestRound();
  }

  private void startTimer() {
    if (timer == null && !isRunning) {
      long delayNanos = skipsInterval ? 0 : Math.max(0, nextRoundNanos - loop.getNanoTime());
      timer = loop.schedule(delayNanos, this::runRound);
    }
  }

  private void runRound() {
    timer = null;
    if (arrivals.isEmpty()) {
      // A write that arrives after the check finds false here, or is seen by the next check.
      pollsArrivals.set(false);
    }
    boolean hasArrivals = !arrivals.isEmpty();
    if (!hasArrivals && !hasWork) {
      return;
    }
    long startNanos = loop.getNanoTime();
    long startWallNanos = loop.getWallTimeMicros() * 1000;
    isRunning = true;
    int byteCount = 0;
    for (Arrival next; byteCount < maxArrivalBytes && (next = arrivals.poll()) != null; ) {
      byteCount += next.byteCount;
      next.task.run();
    }
    hasWork = false;
    skipsInterval = byteCount >= maxArrivalBytes;
    int entryCount = round.getAsInt();
    isRunning = false;
    // Powers of two keep the longer intervals on the boundaries of the shorter ones.
    long intervalNanos =
        Math.min(
            MAX_INTERVAL_NANOS,
            INTERVAL_PER_ENTRY_NANOS * Integer.highestOneBit(Math.max(1, 2 * entryCount - 1)));
    nextRoundNanos = startNanos + intervalNanos - Math.floorMod(startWallNanos, intervalNanos);
    if (hasArrivals || hasWork) {
      startTimer();
    }
  }
}
