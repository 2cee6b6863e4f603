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
 * while replies are timely, and ends when no call waits and the last cut is a timeout ago. If
 * several cuts in a row leave every round trip slow, and none was timely for a long time, queues
 * are not the cause: the cuts are undone, and the threshold doubles.
 *
 * <p>Calls beyond the limit wait in order, so a burst is only delayed. Once one has waited for half
 * of the timeout the overload is lasting, and calls are shed after waiting for one threshold. A
 * sixteenth of slow round trips then causes a cut, because one saturated node stalls the commits of
 * all its shards. Thousands of clients can saturate the nodes with one read in flight each, so cuts
 * at a limit of 1 add a delay between calls.
 */
final class ReadAdmission {
  /** Below this the measured rate is too noisy to follow, so a cut halves the limit instead. */
  private static final int GRADUAL_CUT_LIMIT = 16;

  private static final int NO_LIMIT = Integer.MAX_VALUE;
  private static final long MIN_THRESHOLD_NANOS = 5_000_000L;
  private static final long NANOS_PER_ROW = 1_000L;
  private static final int MAX_INEFFECTIVE_CUT_COUNT = 5;
  private static final int IDLE_TIMEOUT_COUNT = 3;

  /** A shared queue drains only once most clients have cut their limits, which takes seconds. */
  private static final long MIN_SLOW_PATH_NANOS = 20_000_000_000L;

  private static final long CONGESTION_HISTORY_NANOS = 1_000_000_000L;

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
  private long timelyReplyNanos;
  private long cutNanos;

  /** The minimum time between calls, which reduces the load below that of a limit of 1. */
  private long pacingNanos;

  private long admittedNanos;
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
    timelyReplyNanos = intervalStartNanos - MIN_SLOW_PATH_NANOS;
    cutNanos = intervalStartNanos - CONGESTION_HISTORY_NANOS;
    timer = new EarliestTimer(loop, unused -> drainQueue());
  }

  /** Returns true if {@code call} may start now. Otherwise it is started or shed later. */
  boolean tryAdmit(ReadCall call, long nowNanos) {
    if (limit != NO_LIMIT && nowNanos - admittedNanos >= IDLE_TIMEOUT_COUNT * timeoutNanos) {
      // An idle client receives no replies that could end the limit.
      limit = NO_LIMIT;
      pacingNanos = 0;
      shedding = false;
      wasSlow = false;
      startInterval(nowNanos);
    }
    if (hasCapacity(nowNanos) && queue.isEmpty()) {
      markAdmitted(call, nowNanos);
      return true;
    }
    if (queue.isEmpty()) {
      scheduleDrain(nowNanos);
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

  /** Returns whether optional messages, such as hedges, would only add to a queue. */
  boolean isCongested(long nowNanos) {
    return (wasSlow && limit != NO_LIMIT && admittedCount > 0)
        || nowNanos - cutNanos < CONGESTION_HISTORY_NANOS;
  }

  /** In a lasting overload, a refusal for a stalled commit shows that reads starve the writes. */
  void recordStalledCommit() {
    if (shedding) {
      replyCount++;
      slowReplyCount++;
    }
  }

  boolean isShedding() {
    return shedding;
  }

  /** Removes and returns the waiting calls. */
  List<ReadCall> takeWaitingCalls() {
    List<ReadCall> calls = List.copyOf(queue);
    queue.clear();
    return calls;
  }

  private boolean hasCapacity(long nowNanos) {
    return admittedCount < limit && (pacingNanos == 0 || nowNanos - admittedNanos >= pacingNanos);
  }

  private void markAdmitted(ReadCall call, long nowNanos) {
    admittedNanos = nowNanos;
    call.admitted = true;
    admittedCount++;
  }

  private void scheduleDrain(long nowNanos) {
    long remainingNanos = admittedNanos + pacingNanos - nowNanos;
    timer.requestFiring(
        nowNanos
            + (pacingNanos > 0 && remainingNanos > 0
                ? Math.min(remainingNanos, baseThresholdNanos)
                : baseThresholdNanos));
  }

  private void drainQueue() {
    drainScheduled = false;
    long nowNanos = loop.getNanoTime();
    // Without this, calls that wait for an unavailable shard could hold the whole limit.
    // After slow replies, however, the absence of replies shows no improvement.
    if (nowNanos - intervalStartNanos
        >= (wasSlow && replyCount == 0 ? 2 * timeoutNanos : 2 * thresholdNanos)) {
      endInterval(nowNanos);
    }
    for (ReadCall call; (call = queue.peek()) != null; ) {
      long waitedNanos = nowNanos - (call.deadlineNanos - timeoutNanos);
      if (waitedNanos >= (shedding ? baseThresholdNanos : timeoutNanos / 2)) {
        shedding = true;
        shedCall.accept(queue.remove());
      } else if (hasCapacity(nowNanos)) {
        markAdmitted(call, nowNanos);
        startCall.accept(queue.remove(), nowNanos);
      } else {
        scheduleDrain(nowNanos);
        return;
      }
    }
  }

  private void endInterval(long nowNanos) {
    boolean isSlow = slowReplyCount > replyCount / (shedding ? 16 : 4);
    // A cut can show its effect only after the calls above the limit have finished.
    boolean hasBacklog = limit == NO_LIMIT || admittedCount > 2L * limit;
    if (slowReplyCount < replyCount) {
      timelyReplyNanos = nowNanos;
    }
    if (hasBacklog || !isSlow || nowNanos - timelyReplyNanos < MIN_SLOW_PATH_NANOS) {
      ineffectiveCutCount = 0;
    } else if (ineffectiveCutCount++ == 0) {
      limitBeforeIneffectiveCuts = limit;
    }
    if (isSlow && (wasSlow || limit != NO_LIMIT)) {
      double repliesPerNano = (double) replyCount / (nowNanos - intervalStartNanos);
      int minLimit = Math.max(1, Math.min(GRADUAL_CUT_LIMIT, Math.min(limit / 2, admittedCount)));
      cutNanos = nowNanos;
      if (limit == 1 && shedding) {
        pacingNanos =
            Math.min(2 * baseThresholdNanos, Math.max(baseThresholdNanos / 4, 2 * pacingNanos));
      }
      limit = (int) Math.max(minLimit, repliesPerNano * thresholdNanos * 3 / 4);
    } else if (pacingNanos > 0) {
      if (replyCount > 0) {
        pacingNanos = pacingNanos < baseThresholdNanos / 8 ? 0 : pacingNanos * 3 / 4;
      }
    } else if (!isSlow && queue.isEmpty() && nowNanos - cutNanos >= timeoutNanos) {
      limit = NO_LIMIT;
      shedding = false;
    } else if (limit != NO_LIMIT) {
      limit = (int) Math.min(NO_LIMIT, limit + Math.max(1L, limit / 4));
    }
    if (ineffectiveCutCount == MAX_INEFFECTIVE_CUT_COUNT) {
      ineffectiveCutCount = 0;
      pacingNanos = 0;
      limit = 2 * limitBeforeIneffectiveCuts;
      thresholdNanos = Math.max(thresholdNanos, Math.min(timeoutNanos, 2 * thresholdNanos));
    } else if (replyCount > 0 && maxRoundTripNanos < thresholdNanos / 4) {
      thresholdNanos = Math.max(baseThresholdNanos, thresholdNanos / 2);
    }
    wasSlow = isSlow;
    startInterval(nowNanos);
  }

  private void startInterval(long nowNanos) {
    intervalStartNanos = nowNanos;
    replyCount = 0;
    slowReplyCount = 0;
    maxRoundTripNanos = 0;
  }
}
