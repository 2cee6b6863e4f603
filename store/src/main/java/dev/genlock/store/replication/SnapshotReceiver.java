package dev.genlock.store.replication;

import dev.genlock.store.disk.ShardDisk;
import dev.genlock.store.replication.PeerMessage.SnapshotChunk;
import dev.genlock.store.state.CheckpointHeader;
import dev.genlock.store.state.ShardState;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a replica's state by a snapshot, in memory and on disk. The log stays empty until the
 * whole snapshot is stored, so an interrupted transfer leaves an empty replica.
 */
final class SnapshotReceiver {
  private final ShardState state;
  private final ShardLog log;
  private final ReplicaContext context;
  private @Nullable Transfer transfer;

  private static final class Transfer {
    final long snapshotId;
    final CheckpointHeader header;
    final ShardDisk.@Nullable CheckpointWriter writer;
    int receivedSequence = -1;
    int storedSequence = -1;

    Transfer(
        long snapshotId, CheckpointHeader header, ShardDisk.@Nullable CheckpointWriter writer) {
      this.snapshotId = snapshotId;
      this.header = header;
      this.writer = writer;
    }
  }

  SnapshotReceiver(ShardState state, ShardLog log, ReplicaContext context) {
    this.state = state;
    this.log = log;
    this.context = context;
  }

  boolean isActive() {
    return transfer != null;
  }

  boolean isReceiving(long snapshotId) {
    return transfer != null && transfer.snapshotId == snapshotId;
  }

  /** Erases the replica and starts a transfer, unless a newer one is in progress. */
  boolean tryBegin(long snapshotId, CheckpointHeader header) {
    if (transfer != null && transfer.snapshotId > snapshotId) {
      return false;
    }
    log.clear();
    state.restore(header);
    if (log.hasDisk()) {
      context.purger.recordWrite(header.erasedEpoch());
    }
    ShardDisk.CheckpointWriter writer =
        log.hasDisk()
            ? context.disk.beginCheckpoint(state.getShardId(), header.index(), header.encode())
            : null;
    transfer = new Transfer(snapshotId, header, writer);
    return true;
  }

  void receive(SnapshotChunk chunk, IntConsumer onChunkStored, Runnable onInstalled) {
    Transfer current = transfer;
    if (current == null || current.snapshotId != chunk.snapshotId()) {
      return;
    }
    if (chunk.sequence() == current.storedSequence) {
      onChunkStored.accept(chunk.sequence());
    }
    if (chunk.sequence() != current.receivedSequence + 1) {
      return;
    }
    current.receivedSequence++;
    long diskVersion = log.getDiskVersion();
    Runnable onStored =
        () -> {
          if (diskVersion != log.getDiskVersion()) {
            return;
          }
          if (chunk.last()) {
            transfer = null;
            log.startAfter(current.header);
            context.metrics.snapshots.increment();
            onInstalled.run();
          } else {
            current.storedSequence = chunk.sequence();
            onChunkStored.accept(chunk.sequence());
          }
        };
    if (chunk.sequence() > 0) {
      state.loadChunk(chunk.data());
    }
    if (chunk.sequence() == 0 || current.writer == null) {
      onStored.run();
    } else if (chunk.last()) {
      current.writer.write(chunk.data(), () -> {});
      current.writer.finish(onStored);
    } else {
      current.writer.write(chunk.data(), onStored);
    }
  }

  void abort() {
    if (transfer != null) {
      transfer = null;
      log.clear();
    }
  }
}
