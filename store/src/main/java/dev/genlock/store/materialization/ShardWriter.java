package dev.genlock.store.materialization;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.store.replication.Primary;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import org.jspecify.annotations.Nullable;

/** Appends the entries of one shard's {@link EntryProducer} while this node is its primary. */
final class ShardWriter implements Primary.Listener {
  /**
   * Each entry costs the primary three messages per peer, so a shard with many caches batches for
   * longer.
   */
  private static final long ENTRY_INTERVAL_PER_PEER_NANOS = 2_000_000;

  private static final int UNPACED_PEER_COUNT = 6;

  final EntryProducer producer;
  private final Materializer materializer;
  private final EntryBuilder entry;
  private final Primary primary;
  private final ShardState state;
  private final int keyspaceId;
  private @Nullable LogEntry uncommittedEntry;
  private long lastEntryNanos;
  private boolean isCommitNotificationPending;

  /** Receives every committed row while this is an old shard of a reshard. */
  @Nullable ShardExporter exporter;

  /** Why this new shard of a reshard could not take an imported row. */
  @Nullable GenlockException importFailure;

  ShardWriter(
      Materializer materializer,
      NodeContext node,
      Primary primary,
      ShardState state,
      int keyspaceId) {
    this.materializer = materializer;
    this.primary = primary;
    this.state = state;
    this.keyspaceId = keyspaceId;
    entry = node.entry;
    producer =
        new EntryProducer(
            new ShardContext(node, state, () -> materializer.schedule(this)), keyspaceId);
  }

  int getShardId() {
    return state.getShardId();
  }

  int getKeyspaceId() {
    return keyspaceId;
  }

  ShardState getState() {
    return state;
  }

  /** Returns whether the state holds every entry of earlier primaries. */
  boolean isEstablished() {
    return primary.isEstablished();
  }

  void handleImageChange() {
    producer.handleImageChange();
    materializer.schedule(this);
  }

  @Override
  public void onIdle() {
    if (exporter != null && uncommittedEntry != null) {
      exporter.forward(uncommittedEntry.readSourceRows());
    }
    setUncommittedEntry(null);
    isCommitNotificationPending = true;
    if (producer.handleCommit()) {
      materializer.reportBackfillsSoon();
    }
    materializer.scheduleAfterCommit(this);
  }

  @Override
  public void onClosed() {
    producer.close(
        new GenlockException(
            ErrorCode.NOT_PRIMARY, "the primary of shard " + getShardId() + " changed"));
    setUncommittedEntry(null);
    materializer.remove(this);
  }

  /** Tells the readers of a commit that no new entry has announced. */
  void announceCommit() {
    if (isCommitNotificationPending && primary.isIdle()) {
      primary.announceCommit();
    }
    isCommitNotificationPending = false;
  }

  boolean hasWork() {
    return primary.isIdle() && producer.hasWork();
  }

  boolean hasFullBatch(BatchLimits limits) {
    return producer.waiting.getReadyByteCount() >= limits.writeBytes();
  }

  /** Returns whether an entry is due, and if so starts the next interval. */
  boolean tryBeginEntry(long nowNanos, BatchLimits limits) {
    long intervalNanos =
        (primary.getPeerCount() - UNPACED_PEER_COUNT) * ENTRY_INTERVAL_PER_PEER_NANOS;
    if (Math.abs(nowNanos - lastEntryNanos) < intervalNanos && !hasFullBatch(limits)) {
      return false;
    }
    // Intervals begin at the same instants in all shards, so that their entries share frames.
    lastEntryNanos = nowNanos - Math.floorMod(nowNanos, Math.max(1, intervalNanos));
    return true;
  }

  /** Appends at most one entry, and returns the bytes of source rows that it processed. */
  int appendEntry(BatchLimits limits, long clusterTimeMicros) {
    int inputBytes = producer.produceEntry(limits, materializer.getRole(this), clusterTimeMicros);
    LogEntry.Content content = entry.finish(clusterTimeMicros);
    if (content.isEmpty()) {
      producer.handleCommit();
    } else {
      isCommitNotificationPending = false;
      setUncommittedEntry(primary.append(content));
    }
    return inputBytes;
  }

  private void setUncommittedEntry(@Nullable LogEntry next) {
    materializer.addUncommittedBytes(getLength(next) - getLength(uncommittedEntry));
    uncommittedEntry = next;
  }

  private static int getLength(@Nullable LogEntry logEntry) {
    return logEntry == null ? 0 : logEntry.getBytes().length;
  }
}
