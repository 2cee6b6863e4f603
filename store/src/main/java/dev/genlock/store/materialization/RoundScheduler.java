package dev.genlock.store.materialization;

import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.round.RoundPlan;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the node builds its next entries, and holds the writes that arrive until then.
 *
 * <p>Rounds start on a grid in a clock that the nodes share, and the {@link RoundPlan} gives its
 * interval. The rounds of different nodes thus coincide, and share the disk syncs of voters and the
 * frames of relays. A wrong clock costs only that sharing. An idle node starts a round at once,
 * unless it leads a relayed shard. See journal/relay-groups.md.
 */
final class RoundScheduler {
  private final EventLoop loop;
  private final int maxArrivalBytes;
  private final Supplier<RoundPlan> currentPlan;
  private final LongSupplier sharedClock;
  private final IntSupplier takePeerCount;
  private final DoubleSupplier getSpeedup;
  private final IntSupplier round;
  private final ConcurrentLinkedQueue<Arrival> arrivals = new ConcurrentLinkedQueue<>();

  /** True while a round is certain to follow, so that an arrival need not wake the loop. */
  private final AtomicBoolean pollsArrivals = new AtomicBoolean();

  private volatile long intervalNanos = RoundPlan.SHORT_ROUND_NANOS;
  private EventLoop.@Nullable Timer timer;

  /** The end of the interval in which the last round started. */
  private long intervalEndNanos;

  private boolean hasWork;
  private boolean isRunning;
  private boolean skipsInterval;

  private record Arrival(int byteCount, Runnable task) {}

  /**
   * @param maxArrivalBytes one round takes arrivals until they reach this size
   * @param takePeerCount returns the nodes that were sent entries directly since its last call
   * @param round builds entries, and returns their count
   */
  RoundScheduler(
      EventLoop loop,
      int maxArrivalBytes,
      Supplier<RoundPlan> currentPlan,
      LongSupplier sharedClock,
      IntSupplier takePeerCount,
      DoubleSupplier getSpeedup,
      IntSupplier round) {
    this.loop = loop;
    this.maxArrivalBytes = maxArrivalBytes;
    this.currentPlan = currentPlan;
    this.sharedClock = sharedClock;
    this.takePeerCount = takePeerCount;
    this.getSpeedup = getSpeedup;
    this.round = round;
    intervalEndNanos = loop.getNanoTime();
  }

  /** Runs {@code task} on the loop, at the latest when the next round starts. Thread-safe. */
  void addArrival(int byteCount, Runnable task) {
    // A bulk write may complete a batch, and a long round's writes are too many for its start.
    if (byteCount >= maxArrivalBytes / 4 || intervalNanos > RoundPlan.SHORT_ROUND_NANOS) {
      loop.execute(task);
      return;
    }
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

  /**
   * Starts a round for a shard that has fallen behind. A relayed one waits for the middle of an
   * interval, where it still shares frames with others that are late. Starting at once would cost
   * so many frames that all shards stay late.
   */
  void requestExtraRound() {
    RoundPlan plan = currentPlan.get();
    if (!plan.leadsRelayedShard()) {
      requestImmediateRound();
      return;
    }
    requestRound();
    long delayNanos = computeDelayNanos() - plan.getRelayRoundNanos() / 2;
    if (delayNanos >= 0 && timer != null && !skipsInterval) {
      timer.cancel();
      timer = loop.schedule(delayNanos, this::runRound);
    }
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  /** Returns when the regular round is due that an entry of the current round should not miss. */
  long getNextRoundNanos() {
    boolean isTooNear = intervalEndNanos - loop.getNanoTime() < intervalNanos * 5 / 8;
    return intervalEndNanos + (isTooNear ? intervalNanos : 0);
  }

  ClientReply.NextRound describeNextRound() {
    return new ClientReply.NextRound(
        (int) (computeDelayNanos() / 1000), (int) (intervalNanos / 1000));
  }

  /** Returns the time until a round could start. */
  private long computeDelayNanos() {
    long delayNanos = intervalEndNanos - loop.getNanoTime();
    RoundPlan plan = currentPlan.get();
    if (delayNanos >= 0 || !plan.leadsRelayedShard()) {
      return Math.max(0, delayNanos);
    }
    return Math.floorMod(
        plan.getRelayPhaseNanos() - sharedClock.getAsLong(), plan.getRelayRoundNanos());
  }

  private void startTimer() {
    if (timer == null && !isRunning) {
      timer = loop.schedule(skipsInterval ? 0 : computeDelayNanos(), this::runRound);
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
    long startSharedNanos = sharedClock.getAsLong();
    boolean isRegular = !skipsInterval;
    isRunning = true;
    int byteCount = 0;
    for (Arrival next; byteCount < maxArrivalBytes && (next = arrivals.poll()) != null; ) {
      byteCount += next.byteCount;
      next.task.run();
    }
    hasWork = false;
    skipsInterval = byteCount >= maxArrivalBytes;
    RoundPlan plan = currentPlan.get();
    if (plan.leadsRelayedShard()) {
      beginInterval(
          startNanos,
          startSharedNanos - plan.getRelayPhaseNanos(),
          plan.getRelayRoundNanos(),
          isRegular);
    }
    int entryCount = round.getAsInt();
    isRunning = false;
    int peerCount = takePeerCount.getAsInt();
    if (!plan.leadsRelayedShard()) {
      beginInterval(
          startNanos,
          startSharedNanos,
          plan.computeDirectRoundNanos(entryCount, peerCount, getSpeedup.getAsDouble()),
          isRegular);
    }
    if (hasArrivals || hasWork) {
      startTimer();
    }
  }

  private void beginInterval(long startNanos, long gridNanos, long lengthNanos, boolean isRegular) {
    long remainingNanos = lengthNanos - Math.floorMod(gridNanos, lengthNanos);
    // The two clocks drift apart, so a regular round may start just before its shared time.
    boolean isEarly = isRegular && remainingNanos < lengthNanos / 32;
    intervalNanos = lengthNanos;
    intervalEndNanos = startNanos + remainingNanos + (isEarly ? lengthNanos : 0);
  }
}
