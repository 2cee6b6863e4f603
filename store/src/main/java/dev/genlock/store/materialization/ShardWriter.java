package dev.genlock.store.materialization;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Roster;
import dev.genlock.store.materialization.reshard.ReceivedImports;
import dev.genlock.store.materialization.reshard.ShardExporter;
import dev.genlock.store.materialization.row.EntryBuilder;
import dev.genlock.store.materialization.write.NodeContext;
import dev.genlock.store.materialization.write.ShardContext;
import dev.genlock.store.replication.Primary;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import org.jspecify.annotations.Nullable;

/** Appends the entries of one shard's {@link EntryProducer} while this node is its primary. */
final class ShardWriter implements Primary.Listener {
  final EntryProducer producer;
  final ReceivedImports imports = new ReceivedImports();
  private final Materializer materializer;
  private final EntryBuilder entry;
  private final Primary primary;
  private final ShardState state;
  private final int keyspaceId;
  private @Nullable LogEntry uncommittedEntry;
  private boolean hasDeferredWrites;
  private boolean isCommitNotificationPending;

  /** When the round that follows the last entry's is due. */
  long nextRoundNanos;

  /** Receives every committed row while this is an old shard of a reshard. */
  @Nullable ShardExporter exporter;

  /** Why this new shard of a reshard could not take an imported row. */
  @Nullable GenlockException importFailure;

  ShardWriter(
      Materializer materializer,
      NodeContext node,
      Primary primary,
      ShardState state,
      Roster roster) {
    this.materializer = materializer;
    this.primary = primary;
    this.state = state;
    keyspaceId = roster.keyspaceId();
    entry = node.entry;
    producer =
        new EntryProducer(
            new ShardContext(node, state, () -> materializer.schedule(this)),
            keyspaceId,
            roster.forcedRecoveryEpoch());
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
      materializer.reportBackfillsWhenVisible(this);
    }
    materializer.scheduleAfterCommit(this);
  }

  @Override
  public void onVotersSaved() {
    materializer.schedule(this);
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
    return primary.mayAppend() && producer.hasWork() && !materializer.awaitsLayout();
  }

  boolean hasFullBatch(BatchLimits limits) {
    return producer.waiting.getReadyByteCount() >= limits.writeBytes();
  }

  /** Returns whether writes that were waiting for the last entry found no room in it. */
  boolean hasDeferredWrites() {
    return hasDeferredWrites;
  }

  /** Appends at most one entry, and returns the bytes of source rows that it processed. */
  int appendEntry(BatchLimits limits, long clusterTimeMicros) {
    int inputBytes =
        producer.produceEntry(
            primary.limitEntries(limits), materializer.getRole(this), clusterTimeMicros);
    LogEntry.Content content = entry.finish(clusterTimeMicros);
    hasDeferredWrites = producer.waiting.isReady();
    if (!producer.needsCommit(content)) {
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
