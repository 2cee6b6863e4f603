package dev.genlock.client.read;

import dev.genlock.client.connection.EarliestTimer;
import dev.genlock.client.overload.OverloadController;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Queues the calls that the {@link OverloadController} does not admit yet, in order, and sheds them
 * when it says so. Otherwise queues in the sockets grow until every reply is too late. Loop only.
 */
final class ReadAdmission {
  private final EventLoop loop;
  private final OverloadController overload;
  private final ObjLongConsumer<ReadCall> startCall;
  private final Consumer<ReadCall> shedCall;
  private final EarliestTimer timer;
  private final ArrayDeque<ReadCall> queue = new ArrayDeque<>();
  private long lastEmptyNanos;
  private boolean drainScheduled;

  ReadAdmission(
      EventLoop loop,
      OverloadController overload,
      ObjLongConsumer<ReadCall> startCall,
      Consumer<ReadCall> shedCall) {
    this.loop = loop;
    this.overload = overload;
    this.startCall = startCall;
    this.shedCall = shedCall;
    timer = new EarliestTimer(loop, unused -> drainQueue());
  }

  /** Returns true if {@code call} may start now. Otherwise it is shed, or started later. */
  boolean tryAdmit(ReadCall call, long nowNanos) {
    if (!overload.tryAcquireRate(nowNanos)) {
      shedCall.accept(call);
      return false;
    }
    return tryEnterWindow(call, nowNanos);
  }

  /** Like {@link #tryAdmit}, for a call that was admitted before and has waited since. */
  boolean tryEnterWindow(ReadCall call, long nowNanos) {
    if (queue.isEmpty()) {
      if (overload.tryAcquireWindow(nowNanos)) {
        call.holdsWindow = true;
        return true;
      }
      lastEmptyNanos = nowNanos;
      timer.requestFiring(nowNanos + overload.getQueueCheckIntervalNanos());
    }
    call.endRound();
    call.phase = ReadCall.Phase.QUEUED;
    queue.add(call);
    return false;
  }

  /** Frees the part of the window that {@code call} holds, when it finishes or begins to wait. */
  void release(ReadCall call) {
    if (call.holdsWindow) {
      call.holdsWindow = false;
      overload.releaseWindow();
      if (!queue.isEmpty() && !drainScheduled) {
        drainScheduled = true;
        loop.execute(this::drainQueue);
      }
    }
  }

  /** Removes and returns the queued calls. */
  List<ReadCall> takeCalls() {
    List<ReadCall> calls = List.copyOf(queue);
    queue.clear();
    return calls;
  }

  private void drainQueue() {
    drainScheduled = false;
    long nowNanos = loop.getNanoTime();
    for (ReadCall call; (call = queue.peek()) != null; ) {
      if (call.phase == ReadCall.Phase.FINISHED) {
        queue.remove();
      } else if (overload.shouldShed(nowNanos - call.startNanos, nowNanos - lastEmptyNanos)) {
        shedCall.accept(queue.remove());
      } else if (overload.tryAcquireWindow(nowNanos)) {
        call.holdsWindow = true;
        startCall.accept(queue.remove(), nowNanos);
      } else {
        timer.requestFiring(nowNanos + overload.getQueueCheckIntervalNanos());
        return;
      }
    }
  }
}
