package dev.genlock.client.read;

import dev.genlock.client.connection.EarliestTimer;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Queues the reads that exceed the {@link ReadLimit}, and sheds the excess before it costs a node
 * anything. Without it, queues in the sockets grow until every reply is too late. Loop only.
 *
 * <p>Calls wait in order, so a burst is only delayed. Once one has waited for half of the timeout
 * the overload is lasting, and until the limit ends calls are shed after a sixteenth of it. Calls
 * that exceed the {@link RefusalThrottle} are shed at once.
 */
final class ReadAdmission {
  private static final long MIN_THRESHOLD_NANOS = 5_000_000L;
  private static final long NANOS_PER_ROW = 1_000L;

  private final EventLoop loop;
  private final long timeoutNanos;
  private final long thresholdNanos;
  private final ObjLongConsumer<ReadCall> startCall;
  private final Consumer<ReadCall> shedCall;
  private final EarliestTimer timer;
  private final ReadLimit limit;
  private final RefusalThrottle throttle;
  private final ArrayDeque<ReadCall> queue = new ArrayDeque<>();
  private boolean drainScheduled;
  private boolean shedding;

  ReadAdmission(
      EventLoop loop,
      long timeoutNanos,
      ObjLongConsumer<ReadCall> startCall,
      Consumer<ReadCall> shedCall) {
    this.loop = loop;
    this.timeoutNanos = timeoutNanos;
    this.startCall = startCall;
    this.shedCall = shedCall;
    thresholdNanos = Math.max(MIN_THRESHOLD_NANOS, timeoutNanos / 16);
    limit = new ReadLimit(thresholdNanos, timeoutNanos, loop.getNanoTime());
    throttle = new RefusalThrottle(loop.getNanoTime());
    timer = new EarliestTimer(loop, unused -> drainQueue());
  }

  /** Returns true if {@code call} may start now. Otherwise it is shed, or started later. */
  boolean tryAdmit(ReadCall call, long nowNanos) {
    if (!throttle.tryAcquire(nowNanos)) {
      shedCall.accept(call);
      return false;
    }
    if (queue.isEmpty()) {
      if (limit.tryEnd(nowNanos)) {
        shedding = false;
      }
      if (limit.tryAcquire()) {
        call.admitted = true;
        return true;
      }
      timer.requestFiring(nowNanos + thresholdNanos);
    }
    queue.add(call);
    return false;
  }

  /** Called once for each call that finishes. */
  void release(ReadCall call) {
    if (call.admitted) {
      limit.release();
      if (!queue.isEmpty() && !drainScheduled) {
        drainScheduled = true;
        loop.execute(this::drainQueue);
      }
    }
  }

  void recordRoundTrip(long roundTripNanos, int rowCount, long nowNanos) {
    limit.recordRoundTrip(roundTripNanos - rowCount * NANOS_PER_ROW, nowNanos);
  }

  void recordRefusal(long nowNanos) {
    throttle.recordRefusal(nowNanos);
  }

  /** Returns whether optional messages, such as hedges, would only add to a queue. */
  boolean isCongested(long nowNanos) {
    return limit.isCongested(nowNanos) || throttle.isActive(nowNanos);
  }

  boolean isShedding(long nowNanos) {
    return shedding || throttle.isActive(nowNanos);
  }

  /** Removes and returns the waiting calls. */
  List<ReadCall> takeWaitingCalls() {
    List<ReadCall> calls = List.copyOf(queue);
    queue.clear();
    return calls;
  }

  private void drainQueue() {
    drainScheduled = false;
    long nowNanos = loop.getNanoTime();
    limit.endIntervalIfOverdue(nowNanos);
    for (ReadCall call; (call = queue.peek()) != null; ) {
      long waitedNanos = nowNanos - (call.deadlineNanos - timeoutNanos);
      if (waitedNanos >= (shedding ? thresholdNanos : timeoutNanos / 2)) {
        shedding = true;
        shedCall.accept(queue.remove());
      } else if (limit.tryAcquire()) {
        call.admitted = true;
        startCall.accept(queue.remove(), nowNanos);
      } else {
        timer.requestFiring(nowNanos + thresholdNanos);
        return;
      }
    }
  }
}
