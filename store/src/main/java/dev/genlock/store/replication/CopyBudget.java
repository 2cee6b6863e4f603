package dev.genlock.store.replication;

import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;

/**
 * Paces the messages that copy shards: snapshots, log entries for joiners and a reshard's imports,
 * with their retransmissions. They share the node's link with its leases and commits.
 */
public final class CopyBudget {
  /** The budget that can be saved up, and that a message of adjustable size takes. */
  private static final long BURST_NANOS = 25_000_000;

  private final EventLoop loop;
  private final ArrayDeque<IntSupplier> senders = new ArrayDeque<>();
  private double bytesPerNano = Integer.MAX_VALUE;
  private double availableBytes = Double.MAX_VALUE;
  private long refillNanos;
  private boolean isDraining;
  private boolean wasFilled;

  CopyBudget(EventLoop loop) {
    this.loop = loop;
    refillNanos = loop.getNanoTime();
  }

  public void setLimit(double bytesPerSecond) {
    bytesPerNano = bytesPerSecond / 1e9;
    wasFilled = false;
  }

  /** Returns whether the limit has delayed or shortened a message since it was set. */
  public boolean wasFilled() {
    return wasFilled;
  }

  public boolean hasWaitingMessages() {
    return !senders.isEmpty();
  }

  /** Returns the time since a message was last sent or waiting. */
  public long getIdleNanos() {
    return loop.getNanoTime() - refillNanos;
  }

  /** Runs {@code sender} in its turn, possibly inline. It returns the bytes that it has sent. */
  public void submit(IntSupplier sender) {
    senders.add(sender);
    if (!isDraining) {
      isDraining = true;
      drainSenders();
    }
  }

  public long estimateSendNanos(long byteCount) {
    return (long) (byteCount / bytesPerNano);
  }

  /** Returns the size of the next message. */
  public int limitMessageBytes(int maxBytes) {
    int byteCount = (int) Math.min(maxBytes, bytesPerNano * BURST_NANOS);
    wasFilled |= byteCount < maxBytes;
    return byteCount;
  }

  private void drainSenders() {
    long nowNanos = loop.getNanoTime();
    availableBytes =
        Math.min(
            bytesPerNano * BURST_NANOS, availableBytes + bytesPerNano * (nowNanos - refillNanos));
    refillNanos = nowNanos;
    while (!senders.isEmpty() && availableBytes >= 0) {
      availableBytes -= senders.removeFirst().getAsInt();
    }
    isDraining = !senders.isEmpty();
    if (isDraining) {
      wasFilled = true;
      // The limit may rise meanwhile.
      loop.schedule(
          Math.min(BURST_NANOS, 1 - (long) (availableBytes / bytesPerNano)), this::drainSenders);
    }
  }
}
