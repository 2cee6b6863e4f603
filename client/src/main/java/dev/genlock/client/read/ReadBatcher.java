package dev.genlock.client.read;

import dev.genlock.client.connection.EarliestTimer;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides when read frames are written to their sockets. A socket write costs both ends more than
 * several reads do, so a busy client buffers frames until they are twice as many as those that
 * await their replies. That adds up to one round trip. A client with under 5,000 frames/s, or with
 * few reads in flight, sends at once. See journal/read-batching.md. Loop only.
 */
final class ReadBatcher {
  private static final int MAX_UNBATCHED_READ_COUNT = 2;
  private static final long MAX_BATCHED_INTERVAL_NANOS = 200_000L;

  /** Bounds the delay when the reads in flight are not answered. */
  private static final long MAX_DELAY_NANOS = 1_000_000L;

  private final EventLoop loop;
  private final ReadAttemptTable attempts;
  private final EarliestTimer timer;
  private final Runnable flushIfDue = this::flushIfDue;
  private final List<NodeLink> bufferingLinks = new ArrayList<>();
  private final List<ReadAttempt> bufferedAttempts = new ArrayList<>();
  private long lastFrameNanos;
  private long meanIntervalNanos;
  private long deadlineNanos;
  private boolean checkScheduled;

  ReadBatcher(EventLoop loop, ReadAttemptTable attempts) {
    this.loop = loop;
    this.attempts = attempts;
    lastFrameNanos = loop.getNanoTime();
    timer = new EarliestTimer(loop, unused -> flushIfDue());
  }

  /** Sends the frame of an attempt that is already in the table. */
  void sendFrame(ReadAttempt attempt, byte[] frame, int length) {
    NodeLink link = attempt.link;
    long nowNanos = attempt.sentNanos;
    long intervalNanos = Math.min(nowNanos - lastFrameNanos, MAX_DELAY_NANOS);
    lastFrameNanos = nowNanos;
    meanIntervalNanos += (intervalNanos - meanIntervalNanos) >> 5;
    if (bufferedAttempts.isEmpty()
        && (attempts.size() <= MAX_UNBATCHED_READ_COUNT
            || meanIntervalNanos > MAX_BATCHED_INTERVAL_NANOS)) {
      link.sendRead(frame, length, nowNanos);
      return;
    }
    bufferedAttempts.add(attempt);
    if (bufferedAttempts.size() == 1) {
      deadlineNanos = nowNanos + MAX_DELAY_NANOS;
    }
    if (!link.cost.hasBufferedReads()) {
      bufferingLinks.add(link);
    }
    link.bufferRead(frame, length, nowNanos);
    scheduleCheck();
  }

  /** Considers a flush after the loop's other work, which may add frames. */
  void scheduleCheck() {
    if (!bufferedAttempts.isEmpty() && !checkScheduled) {
      checkScheduled = true;
      loop.execute(flushIfDue);
    }
  }

  private void flushIfDue() {
    checkScheduled = false;
    int bufferedCount = bufferedAttempts.size();
    if (bufferedCount == 0) {
      return;
    }
    int sentCount = attempts.size() - bufferedCount;
    if (bufferedCount < 2 * sentCount && loop.getNanoTime() - deadlineNanos < 0) {
      timer.requestFiring(deadlineNanos);
      return;
    }
    flush();
  }

  /** Sends the buffered frames now. */
  void flush() {
    long nowNanos = loop.getNanoTime();
    for (ReadAttempt attempt : bufferedAttempts) {
      attempt.writtenNanos = nowNanos;
    }
    bufferedAttempts.clear();
    bufferingLinks.forEach(NodeLink::flushReads);
    bufferingLinks.clear();
  }
}
