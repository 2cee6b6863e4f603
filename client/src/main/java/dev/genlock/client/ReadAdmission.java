package dev.genlock.client;

import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Limits a client's reads in flight while the nodes are congested, and sheds the excess before it
 * costs a node anything. Without it, queues in the sockets grow until every reply is too late. Loop
 * only.
 *
 * <p>There is no limit until over a quarter of the round trips exceed a threshold, a sixteenth of
 * the read timeout, in two consecutive intervals of that length. The limit is then the number of
 * reads that the nodes answer in three quarters of the threshold, which keeps them busy. It grows
 * while replies are timely, and ends when no call waits. If several cuts in a row leave every round
 * trip slow, this client's queue is not the cause: the cuts are undone, and the threshold doubles.
 *
 * <p>Calls beyond the limit wait in order, so a burst is only delayed. Once one has waited for half
 * of the timeout the overload is lasting, and calls are shed after waiting for one threshold.
 */
final class ReadAdmission {
  static final int MIN_LIMIT = 16;
  private static final int NO_LIMIT = Integer.MAX_VALUE;
  private static final long MIN_THRESHOLD_NANOS = 5_000_000L;
  private static final long NANOS_PER_ROW = 1_000L;
  private static final int MAX_INEFFECTIVE_CUT_COUNT = 5;

  private final EventLoop loop;
  private final long timeoutNanos;
  private final long baseThresholdNanos;
  private final ObjLongConsumer<ReadCall> startCall;
  private final Consumer<ReadCall> shedCall;
  private final EarliestTimer timer;
  private final ArrayDeque<ReadCall> queue = new ArrayDeque<>();
  private long thresholdNanos;
  private int limit = NO_LIMIT;
  private int admittedCount;
  private boolean drainScheduled;
  private boolean shedding;
  private boolean wasSlow;
  private int ineffectiveCutCount;
  private int limitBeforeIneffectiveCuts;

  // The current interval.
  private long intervalStartNanos;
  private int replyCount;
  private int slowReplyCount;

  private long maxRoundTripNanos;

  ReadAdmission(
      EventLoop loop,
      long timeoutNanos,
      ObjLongConsumer<ReadCall> startCall,
      Consumer<ReadCall> shedCall) {
    this.loop = loop;
    this.timeoutNanos = timeoutNanos;
    this.startCall = startCall;
    this.shedCall = shedCall;
    baseThresholdNanos = Math.max(MIN_THRESHOLD_NANOS, timeoutNanos / 16);
    thresholdNanos = baseThresholdNanos;
    intervalStartNanos = loop.getNanoTime();
    timer = new EarliestTimer(loop, unused -> drainQueue());
  }

  /** Returns true if {@code call} may start now. Otherwise it is started or shed later. */
  boolean tryAdmit(ReadCall call, long nowNanos) {
    if (admittedCount < limit && queue.isEmpty()) {
      markAdmitted(call);
      return true;
    }
    if (queue.isEmpty()) {
      timer.requestFiring(nowNanos + baseThresholdNanos);
    }
    queue.add(call);
    return false;
  }

  /** Called once for each call that finishes. */
  void release(ReadCall call) {
    if (call.admitted) {
      admittedCount--;
      if (!queue.isEmpty() && !drainScheduled) {
        drainScheduled = true;
        loop.execute(this::drainQueue);
      }
    }
  }

  void recordRoundTrip(long roundTripNanos, int rowCount, long nowNanos) {
    long sampleNanos = roundTripNanos - rowCount * NANOS_PER_ROW;
    replyCount++;
    slowReplyCount += sampleNanos > thresholdNanos ? 1 : 0;
    maxRoundTripNanos = Math.max(maxRoundTripNanos, sampleNanos);
    if (nowNanos - intervalStartNanos >= thresholdNanos) {
      endInterval(nowNanos);
    }
  }

  /** Removes and returns the waiting calls. */
  List<ReadCall> takeWaitingCalls() {
    List<ReadCall> calls = List.copyOf(queue);
    queue.clear();
    return calls;
  }

  private void markAdmitted(ReadCall call) {
    call.admitted = true;
    admittedCount++;
  }

  private void drainQueue() {
    drainScheduled = false;
    long nowNanos = loop.getNanoTime();
    // Without this, calls that wait for an unavailable shard could hold the whole limit.
    if (nowNanos - intervalStartNanos >= 2 * thresholdNanos) {
      endInterval(nowNanos);
    }
    for (ReadCall call; (call = queue.peek()) != null; ) {
      long waitedNanos = nowNanos - (call.deadlineNanos - timeoutNanos);
      if (waitedNanos >= (shedding ? baseThresholdNanos : timeoutNanos / 2)) {
        shedding = true;
        shedCall.accept(queue.remove());
      } else if (admittedCount < limit) {
        markAdmitted(call);
        startCall.accept(queue.remove(), nowNanos);
      } else {
        timer.requestFiring(nowNanos + baseThresholdNanos);
        return;
      }
    }
  }

  private void endInterval(long nowNanos) {
    boolean isSlow = slowReplyCount > replyCount / 4;
    // A cut can show its effect only after the calls above the limit have finished.
    boolean hasBacklog = limit == NO_LIMIT || admittedCount > 2L * limit;
    if (hasBacklog || !isSlow || slowReplyCount < replyCount) {
      ineffectiveCutCount = 0;
    } else if (ineffectiveCutCount++ == 0) {
      limitBeforeIneffectiveCuts = limit;
    }
    if (isSlow && (wasSlow || limit != NO_LIMIT)) {
      double repliesPerNano = (double) replyCount / (nowNanos - intervalStartNanos);
      limit = (int) Math.max(MIN_LIMIT, repliesPerNano * thresholdNanos * 3 / 4);
    } else if (!isSlow && queue.isEmpty()) {
      limit = NO_LIMIT;
      shedding = false;
    } else if (limit != NO_LIMIT) {
      limit = (int) Math.min(NO_LIMIT, limit * 5L / 4);
    }
    if (ineffectiveCutCount == MAX_INEFFECTIVE_CUT_COUNT) {
      ineffectiveCutCount = 0;
      limit = 2 * limitBeforeIneffectiveCuts;
      thresholdNanos = Math.max(thresholdNanos, Math.min(timeoutNanos, 2 * thresholdNanos));
    } else if (replyCount > 0 && maxRoundTripNanos < thresholdNanos / 4) {
      thresholdNanos = Math.max(baseThresholdNanos, thresholdNanos / 2);
    }
    wasSlow = isSlow;
    intervalStartNanos = nowNanos;
    replyCount = 0;
    slowReplyCount = 0;
    maxRoundTripNanos = 0;
  }
}
