package dev.genlock.store.replication;

import dev.genlock.store.disk.ShardDisk;
import dev.genlock.store.file.RowFile;
import dev.genlock.store.state.CheckpointContent;
import dev.genlock.store.state.CheckpointHeader;
import dev.genlock.store.state.FileChunks;
import dev.genlock.store.state.ShardState;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The durable checkpoint of one replica and the one in progress. It keeps their files for as long
 * as a start could find a reference to them, and knows when a new checkpoint is worth its cost.
 *
 * <p>No callback runs after {@link #deleteShard}.
 */
final class ShardCheckpoints {
  private static final long MIN_GAIN_BYTES = 1 << 20;

  private final ShardState state;
  private final EntryStore entries;
  private final ReplicaContext context;
  private CheckpointContent durableContent = new CheckpointContent();
  private @Nullable Pending pending;

  /** The largest size of the state that was observed since the checkpoint began. */
  private long peakByteCount;

  private long entryBytes;

  /** The {@link CheckpointHeader#erasedEpoch} of the durable checkpoint. */
  private long durableErasedEpoch;

  /** The state's {@link ShardState#getVersionChangeBytes} when the checkpoint began. */
  private long versionChangeBytes;

  /** True if the checkpoint holds large tables and archives itself, as before release 0.4.0. */
  private boolean hasOldFormat;

  private record Pending(
      CheckpointHeader header, ShardDisk.CheckpointWriter writer, CheckpointContent content) {}

  ShardCheckpoints(ShardState state, EntryStore entries, ReplicaContext context) {
    this.entries = entries;
    this.state = state;
    this.context = context;
  }

  void recoverHeader(CheckpointHeader header) {
    hasOldFormat = !header.mayReferToFiles();
    durableErasedEpoch = header.erasedEpoch();
    state.restore(header);
  }

  void recoverChunk(byte[] chunk) {
    RowFile file = FileChunks.loadChunk(state, chunk);
    if (file != null) {
      durableContent.addRecoveredFile(file);
    }
  }

  /** Precedes the application of an entry of {@code byteCount} bytes. */
  void recordEntry(int byteCount) {
    if (entryBytes == 0) {
      peakByteCount = state.getTotalByteCount();
    }
    entryBytes += byteCount;
  }

  /** Returns whether a new checkpoint would be much smaller than the shard's data on disk. */
  boolean hasShrunk() {
    long byteCount = state.getTotalByteCount();
    peakByteCount = Math.max(peakByteCount, byteCount);
    return entryBytes > 0
        && peakByteCount - byteCount >= Math.max(MIN_GAIN_BYTES, peakByteCount / 4);
  }

  /**
   * Returns whether data versions have changed, and the replay and disk space that a checkpoint
   * saves outweigh the {@code unsavedBytes} that it writes. A replay repeats each load, and moves
   * it to its archive again.
   */
  boolean hasCostlyReplay(long unsavedBytes) {
    long changeBytes = state.getVersionChangeBytes() - versionChangeBytes;
    return entryBytes > 0
        && (hasOldFormat
            || (changeBytes > 0
                && entryBytes + changeBytes >= Math.max(MIN_GAIN_BYTES, unsavedBytes / 2)));
  }

  /** Returns whether a start would meet a damaged file that a new checkpoint would not need. */
  boolean hasReplaceableDamage() {
    return durableContent.getFiles().stream()
        .anyMatch(file -> file.isDamaged() && !state.hasArchivedFile(file));
  }

  /**
   * Begins a checkpoint, and returns the content that {@link #writeChunks} takes its chunks from.
   */
  CheckpointContent beginCheckpoint(CheckpointHeader header) {
    entryBytes = 0;
    versionChangeBytes = state.getVersionChangeBytes();
    hasOldFormat = false;
    pending =
        new Pending(
            header,
            context.disk.beginCheckpoint(state.getShardId(), header.index(), header.encode()),
            new CheckpointContent());
    return pending.content;
  }

  /** Writes the new chunks. {@code onWritten}, which may run inline, provides flow control. */
  void writeChunks(Runnable onWritten) {
    Pending current = Objects.requireNonNull(pending);
    Runnable callback = guardCallback(current, onWritten);
    List<byte[]> chunks = current.content.takeChunks();
    for (int index = 0; index < chunks.size(); index++) {
      current.writer.write(chunks.get(index), index == chunks.size() - 1 ? callback : () -> {});
    }
    if (chunks.isEmpty()) {
      callback.run();
    }
  }

  /**
   * Syncs the row files and then the checkpoint, releases the files of the previous checkpoint, and
   * runs {@code onDurable}.
   */
  void finishCheckpoint(Runnable onDurable) {
    Pending current = Objects.requireNonNull(pending);
    writeChunks(() -> {});
    Runnable replaceContent =
        () -> {
          durableContent.releaseFiles();
          entries.handleCheckpoint(current.header.index());
          durableErasedEpoch = current.header.erasedEpoch();
          durableContent = current.content;
          pending = null;
          onDurable.run();
        };
    Runnable finish =
        () ->
            current.writer.finish(
                current.content.getTableFileBytes(), guardCallback(current, replaceContent));
    if (current.content.getFiles().isEmpty()) {
      entries.runAfterAppends(finish);
    } else {
      state
          .getFiles()
          .commitFiles(
              current.content.getFiles(),
              guardCallback(current, () -> entries.runAfterAppends(finish)));
    }
  }

  /** Deletes the shard from the disk, and then its files. */
  void deleteShard() {
    context.disk.deleteShard(state.getShardId(), forgetContents());
  }

  /** As {@link #deleteShard}, after {@link ShardDisk#quarantineShard} has copied the shard. */
  void quarantineShard(long lastTerm, long lastIndex, Runnable onDeleted) {
    List<Long> fileIds =
        Stream.concat(
                listContents().stream().flatMap(content -> content.getFiles().stream()),
                entries.streamFiles())
            .map(RowFile::getId)
            .distinct()
            .toList();
    ShardDisk.Quarantine quarantine =
        new ShardDisk.Quarantine(
            state.getShardId(), lastTerm, lastIndex, durableErasedEpoch, fileIds);
    context.purger.recordWrite(durableErasedEpoch);
    Runnable releaseFiles = forgetContents();
    context.disk.quarantineShard(
        quarantine,
        () -> {
          releaseFiles.run();
          onDeleted.run();
        });
  }

  private List<CheckpointContent> listContents() {
    return pending == null ? List.of(durableContent) : List.of(durableContent, pending.content);
  }

  /** The result releases the files once the shard's deletion is durable. */
  private Runnable forgetContents() {
    List<CheckpointContent> contents = listContents();
    durableErasedEpoch = 0;
    durableContent = new CheckpointContent();
    pending = null;
    Runnable releaseEntryFiles = entries.deleteEntries();
    return () -> {
      contents.forEach(CheckpointContent::releaseFiles);
      releaseEntryFiles.run();
    };
  }

  @SuppressWarnings("ReferenceEquality")
  private Runnable guardCallback(Pending current, Runnable callback) {
    return () -> {
      if (pending == current) {
        callback.run();
      }
    };
  }
}
