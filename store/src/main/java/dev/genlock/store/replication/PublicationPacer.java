package dev.genlock.store.replication;

import dev.genlock.protocol.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the bytes of a delayed shard's entries to a rate that most of its replicas can follow, so
 * that a load cannot make all of them refuse reads. A minority of slow replicas has no effect.
 */
final class PublicationPacer {
  /** More than the writes for which the registry adds a shard. */
  private static final double MIN_BYTES_PER_SECOND = 1 << 20;

  /** A shard's entries stay on the heap for the delay. */
  private static final double MAX_BYTES_PER_SECOND = 16 << 20;

  private static final double GROWTH_FACTOR = 1.2;
  private static final int ADJUSTMENT_TICKS = 6;

  private final EventLoop loop;
  private final Map<String, Boolean> lagsByNodeId = new HashMap<>();
  private double bytesPerSecond = MIN_BYTES_PER_SECOND;
  private long paidUntilNanos;
  private long recentByteCount;
  private long tickCount;

  PublicationPacer(EventLoop loop) {
    this.loop = loop;
    paidUntilNanos = loop.getNanoTime();
  }

  boolean allowsEntry() {
    return paidUntilNanos - loop.getNanoTime() < DelayTimes.INTERVAL_NANOS;
  }

  void recordEntry(int byteCount) {
    recentByteCount += byteCount;
    long nowNanos = loop.getNanoTime();
    // A follower also applies entries in bursts, which it must not pay for as a new primary.
    paidUntilNanos =
        nowNanos
            + Math.clamp(paidUntilNanos - nowNanos, 0, DelayTimes.INTERVAL_NANOS)
            + (long) (byteCount * 1e9 / bytesPerSecond);
  }

  void recordPoll(String nodeId, boolean isLagging) {
    lagsByNodeId.merge(nodeId, isLagging, Boolean::logicalOr);
  }

  void tick() {
    if (++tickCount % ADJUSTMENT_TICKS != 0) {
      return;
    }
    long laggingCount = lagsByNodeId.values().stream().filter(Boolean::booleanValue).count();
    double usedBytesPerSecond =
        recentByteCount * 1e9 / (ADJUSTMENT_TICKS * ReplicaContext.TICK_NANOS);
    bytesPerSecond =
        Math.clamp(
            2 * laggingCount > lagsByNodeId.size()
                ? bytesPerSecond / 2
                : Math.min(GROWTH_FACTOR * bytesPerSecond, 2 * usedBytesPerSecond),
            MIN_BYTES_PER_SECOND,
            MAX_BYTES_PER_SECOND);
    lagsByNodeId.clear();
    recentByteCount = 0;
  }
}
