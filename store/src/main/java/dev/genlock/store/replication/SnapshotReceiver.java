package dev.genlock.store.replication;

import dev.genlock.store.replication.PeerMessage.SnapshotChunk;
import dev.genlock.store.state.CheckpointHeader;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.SnapshotLoader;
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
    final @Nullable SnapshotLoader loader;
    int receivedSequence = -1;
    int storedSequence = -1;

    Transfer(long snapshotId, CheckpointHeader header, @Nullable SnapshotLoader loader) {
      this.snapshotId = snapshotId;
      this.header = header;
      this.loader = loader;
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
    SnapshotLoader loader =
        log.hasDisk() ? new SnapshotLoader(state, log.checkpoints.beginCheckpoint(header)) : null;
    transfer = new Transfer(snapshotId, header, loader);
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
    // The callback must not retain the data of the chunk.
    int sequence = chunk.sequence();
    boolean isLast = chunk.last();
    Runnable onStored =
        () -> {
          if (diskVersion != log.getDiskVersion()) {
            return;
          }
          if (isLast) {
            transfer = null;
            log.startAfter(current.header);
            context.metrics.snapshots.increment();
            onInstalled.run();
          } else {
            current.storedSequence = sequence;
            onChunkStored.accept(sequence);
          }
        };
    if (chunk.sequence() == 0) {
      onStored.run();
    } else if (current.loader == null) {
      state.loadChunk(chunk.data());
      onStored.run();
    } else {
      current.loader.addChunk(chunk.data(), chunk.last());
      if (chunk.last()) {
        log.checkpoints.finishCheckpoint(onStored);
      } else {
        log.checkpoints.writeChunks(() -> runWhenWritable(onStored));
      }
    }
  }

  private void runWhenWritable(Runnable task) {
    if (state.getFiles().canWrite()) {
      task.run();
    } else {
      context.loop.schedule(ReplicaContext.SCAN_RETRY_NANOS, () -> runWhenWritable(task));
    }
  }

  void abort() {
    if (transfer != null) {
      transfer = null;
      log.clear();
    }
  }
}
