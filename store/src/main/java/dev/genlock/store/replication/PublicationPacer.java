package dev.genlock.store.replication;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.state.BatchLimits;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the bytes of a delayed shard's entries to a rate that most of its replicas can follow, so
 * that a load cannot make all of them refuse reads. A minority of slow replicas has no effect.
 *
 * <p>A shard that does not use its rate keeps the base rate for a burst of writes. One link carries
 * all shards of a keyspace, though, so under bulk writes they only share one base rate.
 */
final class PublicationPacer {
  /** More than the writes for which the registry adds a shard. */
  private static final double BASE_BYTES_PER_SECOND = 1 << 20;

  /** A shard's entries stay on the heap for the delay. */
  private static final double MAX_BYTES_PER_SECOND = 16 << 20;

  private static final double GROWTH_FACTOR = 1.2;
  private static final int ADJUSTMENT_TICKS = 6;

  /** A rate below the base rate lets no entry, however large its rows, stop writes for longer. */
  private static final long MAX_EXTRA_PAUSE_NANOS = 500_000_000;

  private final EventLoop loop;
  private final Map<String, Boolean> lagsByNodeId = new HashMap<>();
  private double bytesPerSecond = BASE_BYTES_PER_SECOND;
  private long paidUntilNanos;
  private long recentByteCount;
  private long tickCount;

  /**
   * What the pacer must know of its shard.
   *
   * @param replicaCount the replicas that should poll; a silent one counts as lagging
   * @param shardCount the shards that get the same bulk writes
   * @param isImporting true for a new shard of a reshard, which gets only bulk writes
   */
  record Shard(int replicaCount, int shardCount, boolean isImporting) {}

  PublicationPacer(EventLoop loop, Shard shard) {
    this.loop = loop;
    paidUntilNanos = loop.getNanoTime();
    bytesPerSecond /= shard.isImporting ? shard.shardCount : 1;
  }

  boolean allowsEntry() {
    return paidUntilNanos - loop.getNanoTime() < DelayTimes.INTERVAL_NANOS;
  }

  /** Below the base rate, returns {@code limits} with entries that take about one interval. */
  BatchLimits limitEntries(BatchLimits limits) {
    double maxBytes = bytesPerSecond * DelayTimes.INTERVAL_NANOS / 1e9;
    return bytesPerSecond >= BASE_BYTES_PER_SECOND || maxBytes >= limits.writeBytes()
        ? limits
        : limits.scaleEntries(maxBytes / limits.writeBytes());
  }

  void recordEntry(int byteCount) {
    recentByteCount += byteCount;
    long nowNanos = loop.getNanoTime();
    double pauseNanos =
        Math.min(
            byteCount * 1e9 / bytesPerSecond,
            byteCount * 1e9 / BASE_BYTES_PER_SECOND + MAX_EXTRA_PAUSE_NANOS);
    // A follower also applies entries in bursts, which it must not pay for as a new primary.
    paidUntilNanos =
        nowNanos
            + Math.clamp(paidUntilNanos - nowNanos, 0, DelayTimes.INTERVAL_NANOS)
            + (long) pauseNanos;
  }

  void recordPoll(String nodeId, boolean isLagging) {
    lagsByNodeId.merge(nodeId, isLagging, Boolean::logicalOr);
  }

  void tick(Shard shard) {
    if (++tickCount % ADJUSTMENT_TICKS != 0) {
      return;
    }
    long onTimeCount = lagsByNodeId.values().stream().filter(isLagging -> !isLagging).count();
    double usedBytesPerSecond =
        recentByteCount * 1e9 / (ADJUSTMENT_TICKS * ReplicaContext.TICK_NANOS);
    boolean hasBulkWrites =
        shard.isImporting || !allowsEntry() || 2 * usedBytesPerSecond > bytesPerSecond;
    bytesPerSecond =
        Math.clamp(
            2 * onTimeCount < Math.max(shard.replicaCount, lagsByNodeId.size())
                ? bytesPerSecond / 2
                : Math.min(
                    GROWTH_FACTOR * bytesPerSecond,
                    allowsEntry() ? 2 * usedBytesPerSecond : Double.MAX_VALUE),
            BASE_BYTES_PER_SECOND / (hasBulkWrites ? shard.shardCount : 1),
            MAX_BYTES_PER_SECOND);
    lagsByNodeId.clear();
    recentByteCount = 0;
  }
}
