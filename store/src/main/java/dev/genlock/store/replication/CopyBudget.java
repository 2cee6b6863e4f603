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
  private final Bucket bucket;
  private final ArrayDeque<IntSupplier> senders = new ArrayDeque<>();
  private boolean isDraining;

  /** The state that the budgets of all loops share. */
  private static final class Bucket {
    volatile double bytesPerNano = Integer.MAX_VALUE;
    volatile long refillNanos;
    volatile boolean wasFilled;
    private double availableBytes = Double.MAX_VALUE;

    synchronized void refill(long nowNanos) {
      long elapsedNanos = Math.max(0, nowNanos - refillNanos);
      availableBytes =
          Math.min(bytesPerNano * BURST_NANOS, availableBytes + bytesPerNano * elapsedNanos);
      refillNanos += elapsedNanos;
    }

    /** Returns the bytes that remain, which may be negative. */
    synchronized double spendBytes(int byteCount) {
      availableBytes -= byteCount;
      return availableBytes;
    }
  }

  CopyBudget(EventLoop loop) {
    this(loop, new Bucket());
    bucket.refillNanos = loop.getNanoTime();
  }

  private CopyBudget(EventLoop loop, Bucket bucket) {
    this.loop = loop;
    this.bucket = bucket;
  }

  /** Returns a budget for {@code otherLoop} that shares this one's limit and bytes. */
  CopyBudget createSibling(EventLoop otherLoop) {
    return new CopyBudget(otherLoop, bucket);
  }

  public void setLimit(double bytesPerSecond) {
    bucket.bytesPerNano = bytesPerSecond / 1e9;
    bucket.wasFilled = false;
  }

  /** Returns whether the limit has delayed or shortened a message since it was set. */
  public boolean wasFilled() {
    return bucket.wasFilled;
  }

  public boolean hasWaitingMessages() {
    return !senders.isEmpty();
  }

  /** Returns the time since a message was last sent or waiting. */
  public long getIdleNanos() {
    return loop.getNanoTime() - bucket.refillNanos;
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
    return (long) (byteCount / bucket.bytesPerNano);
  }

  /** Returns the size of the next message. */
  public int limitMessageBytes(int maxBytes) {
    int byteCount = (int) Math.min(maxBytes, bucket.bytesPerNano * BURST_NANOS);
    if (byteCount < maxBytes) {
      bucket.wasFilled = true;
    }
    return byteCount;
  }

  private void drainSenders() {
    bucket.refill(loop.getNanoTime());
    double availableBytes = bucket.spendBytes(0);
    while (!senders.isEmpty() && availableBytes >= 0) {
      availableBytes = bucket.spendBytes(senders.removeFirst().getAsInt());
    }
    isDraining = !senders.isEmpty();
    if (isDraining) {
      bucket.wasFilled = true;
      // The limit may rise meanwhile.
      loop.schedule(
          Math.min(BURST_NANOS, 1 - (long) (availableBytes / bucket.bytesPerNano)),
          this::drainSenders);
    }
  }
}
