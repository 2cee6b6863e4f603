package dev.genlock.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copy of a replica that a forced recovery has superseded. It is a store directory with one
 * shard and a disk id of its own, so a salvage can read it.
 */
final class QuarantinedReplica {
  private static final Logger LOG = LoggerFactory.getLogger(QuarantinedReplica.class);
  private static final String PREFIX = "quarantine-shard-";

  /** Holds {@link ShardDisk.Quarantine#erasedEpoch}, and marks the directory as such a copy. */
  private static final String EPOCH_FILE = "erased-epoch";

  private final DataDirectory source;
  private final ShardDisk.Quarantine quarantine;
  private final StateReplayer replayer;
  private Consumer<DiskRecord> recordConsumer = _ -> {};
  private long byteCount;

  /** The shard must stay unchanged in {@code index} until {@link #writeCopy} has returned. */
  QuarantinedReplica(DataDirectory source, LogIndex index, ShardDisk.Quarantine quarantine) {
    this.source = source;
    this.quarantine = quarantine;
    replayer = new StateReplayer(source, index, new RecordVisitor());
  }

  static boolean isCopy(Path nodeDirectory) {
    return Files.exists(nodeDirectory.resolve(EPOCH_FILE));
  }

  /** Deletes the copies in {@code nodeDirectory} that precede the erasure of {@code epoch}. */
  static void deleteCopies(Path nodeDirectory, long epoch) {
    for (Path path : DurableFiles.listFiles(nodeDirectory)) {
      if (path.getFileName().toString().startsWith(PREFIX) && readErasedEpoch(path) < epoch) {
        LOG.warn("Deleting {}, because it may hold erased rows", path.normalize());
        DurableFiles.deleteTree(path);
      }
    }
  }

  /** Returns 0 if the file is missing or damaged. */
  private static long readErasedEpoch(Path path) {
    String text =
        isCopy(path) ? new String(DurableFiles.readFile(path.resolve(EPOCH_FILE)), UTF_8) : "";
    return text.matches("\\d{1,18}") ? Long.parseLong(text) : 0;
  }

  /**
   * Blocks until the copy is durable. It writes none unless the disk then still has room for a
   * checkpoint of the shard and for {@code reserveBytes}.
   */
  void writeCopy(ByteBuffer buffer, long reserveBytes) {
    Path target =
        source
            .getPath()
            .resolveSibling(
                "%s%d-term-%d-index-%d"
                    .formatted(
                        PREFIX,
                        quarantine.shardId(),
                        quarantine.lastTerm(),
                        quarantine.lastIndex()));
    if (Files.exists(target)) {
      return;
    }
    // No record refers to a file that is not committed.
    List<Path> rowFiles =
        quarantine.rowFileIds().stream()
            .map(id -> source.getPath().resolve(RowFileDirectory.formatName(id)))
            .filter(Files::exists)
            .toList();
    byteCount = rowFiles.stream().mapToLong(file -> file.toFile().length()).sum();
    replayRecords(record -> byteCount += record.getSize());
    long requiredBytes = 2 * byteCount + reserveBytes;
    if (source.getPath().toFile().getUsableSpace() < requiredBytes) {
      LOG.error(
          "Deleting the replica of shard {} from before 'shard recover' without a copy, because"
              + " the disk has less than {} free bytes",
          quarantine.shardId(),
          requiredBytes);
      return;
    }
    Path temporaryPath =
        source
            .getPath()
            .resolveSibling(RowFileDirectory.TEMPORARY_DIRECTORY)
            .resolve(target.getFileName());
    DurableFiles.deleteTree(temporaryPath);
    DataDirectory copy = DataDirectory.open(temporaryPath);
    copy.saveClusterId(source.getClusterId());
    rowFiles.forEach(
        file -> DurableFiles.copyFile(file, copy.getPath().resolve(file.getFileName())));
    writeRecords(copy, buffer);
    LayoutFile.copyLayout(source, copy);
    DurableFiles.syncPath(copy.getPath());
    DurableFiles.replaceFile(
        temporaryPath.resolve(EPOCH_FILE), Long.toString(quarantine.erasedEpoch()).getBytes(UTF_8));
    DurableFiles.renamePath(temporaryPath, target);
    LOG.warn(
        "The replica of shard {} may hold writes that 'shard recover' has lost, and is now in {}."
            + " Read it with 'genlock salvage', or delete it to free {} bytes",
        quarantine.shardId(),
        target,
        byteCount);
  }

  private void writeRecords(DataDirectory copy, ByteBuffer buffer) {
    CheckpointFile checkpoint = new CheckpointFile(copy, 1, buffer);
    try (RecordFileWriter segment = new RecordFileWriter(copy.getSegment(0), buffer);
        var bounds = copy.openBounds()) {
      long[] checkpointIndex = {-1};
      replayRecords(
          record -> {
            if (record.type() == RecordType.CHUNK) {
              checkpointIndex[0] = record.index();
              checkpoint.writeRecord(record);
            } else {
              segment.writeThrough(record);
            }
          });
      if (checkpointIndex[0] >= 0) {
        segment.writeThrough(
            checkpoint.finishFile(checkpointIndex[0], 0).toRecord(quarantine.shardId()));
      }
      segment.sync();
      bounds.setSyncedPosition(segment.getSize());
      bounds.sync();
    } finally {
      checkpoint.closeFile();
    }
  }

  private void replayRecords(Consumer<DiskRecord> consumer) {
    recordConsumer = consumer;
    replayer.replayState();
  }

  private final class RecordVisitor implements ShardDisk.RecoveryVisitor {
    private long checkpointIndex;

    @Override
    public boolean includesShard(int shardId) {
      return shardId == quarantine.shardId();
    }

    @Override
    public void onCheckpoint(int shardId, long index, byte[] header) {
      checkpointIndex = index;
      onChunk(shardId, header);
    }

    @Override
    public void onChunk(int shardId, byte[] chunk) {
      recordConsumer.accept(new DiskRecord(RecordType.CHUNK, shardId, checkpointIndex, chunk));
    }

    @Override
    public void onEntry(int shardId, long index, byte[] entry) {
      recordConsumer.accept(new DiskRecord(RecordType.ENTRY, shardId, index, entry));
    }
  }
}
