package dev.genlock.store.disk;

import dev.genlock.store.disk.ShardDisk.RecoveryVisitor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;

/**
 * The second pass of recovery: gives the checkpoints and then the surviving entries to a visitor.
 * Another thread reads and verifies the files ahead of the visitor, which runs on the caller's.
 */
final class StateReplayer {
  private static final int BATCH_BYTES = 1 << 20;

  private final DataDirectory directory;
  private final Map<Integer, Checkpoint> checkpoints = new TreeMap<>();
  private final List<Long> segmentPositions;
  private final long[] entryPositions;
  private final RecoveryVisitor visitor;

  /** Calls of the visitor, followed by an empty list. */
  private final BlockingQueue<List<Runnable>> batches = new ArrayBlockingQueue<>(8);

  private List<Runnable> batch = new ArrayList<>();
  private long batchBytes;

  StateReplayer(DataDirectory directory, LogIndex index, RecoveryVisitor visitor) {
    this.directory = directory;
    index
        .getShards()
        .forEach(
            (shardId, shard) -> {
              if (visitor.includesShard(shardId) && shard.getCheckpoint() != null) {
                checkpoints.put(shardId, shard.getCheckpoint());
              }
            });
    segmentPositions = index.listSegmentPositions();
    entryPositions = index.listEntryPositions(visitor::includesShard);
    this.visitor = visitor;
  }

  void replayState() {
    Thread reader = Thread.ofPlatform().name("genlock-recovery").daemon().start(this::readFiles);
    try {
      for (List<Runnable> calls = batches.take(); !calls.isEmpty(); calls = batches.take()) {
        calls.forEach(Runnable::run);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw DiskException.fromThrowable(directory.getPath(), e);
    } finally {
      reader.interrupt();
    }
  }

  private void readFiles() {
    try {
      checkpoints.forEach(this::readCheckpoint);
      EntryReader.visitEntries(
          directory,
          segmentPositions,
          entryPositions,
          entry -> {
            addCall(entry, () -> visitor.onEntry(entry.shardId(), entry.index(), entry.payload()));
            return true;
          });
      if (!batch.isEmpty()) {
        sendBatch();
      }
    } catch (Throwable e) {
      batch =
          List.of(
              () -> {
                throw DiskException.fromThrowable(directory.getPath(), e);
              });
    }
    try {
      batches.put(batch);
    } catch (InterruptedException e) {
      // The visitor failed, and its exception is the one reported.
    }
  }

  private void readCheckpoint(int shardId, Checkpoint checkpoint) {
    try (var reader = new RecordFileReader(directory.getCheckpoint(checkpoint.fileId()))) {
      DiskRecord header = reader.readRecord(0);
      if (header.shardId() != shardId || header.index() != checkpoint.index()) {
        throw reader.createCorruptionError();
      }
      addCall(header, () -> visitor.onCheckpoint(shardId, header.index(), header.payload()));
      while (reader.getOffset() < checkpoint.fileSize()) {
        DiskRecord chunk = reader.readRecord(reader.getOffset());
        addCall(chunk, () -> visitor.onChunk(shardId, chunk.payload()));
      }
    }
  }

  private void addCall(DiskRecord record, Runnable call) {
    batch.add(call);
    batchBytes += record.getSize();
    if (batchBytes >= BATCH_BYTES) {
      sendBatch();
    }
  }

  private void sendBatch() {
    try {
      batches.put(batch);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
    batch = new ArrayList<>();
    batchBytes = 0;
  }
}
