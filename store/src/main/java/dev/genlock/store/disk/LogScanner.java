package dev.genlock.store.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.genlock.protocol.process.LogBounds;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The first pass of recovery: verifies the whole log and builds its index. It changes files only
 * after everything has been found intact, and then cuts off a torn tail, rewrites the unsynced
 * records and deletes unused files.
 */
final class LogScanner {
  private LogScanner() {}

  static LogIndex scanLog(DataDirectory directory, LogBounds bounds) {
    LogIndex index = new LogIndex();
    List<Long> allPositions = directory.listSegmentPositions();
    List<Long> positions =
        allPositions.stream().filter(position -> position >= bounds.getStartPosition()).toList();
    long endPosition = bounds.getStartPosition();
    List<DiskRecord> unsyncedRecords = new ArrayList<>();
    for (long position : positions) {
      if (position != endPosition) {
        throw createGapError(directory, index, endPosition, position);
      }
      index.addSegment(position);
      try (RecordFileReader reader = new RecordFileReader(directory.getSegment(position))) {
        for (DiskRecord record; (record = reader.tryReadRecord()) != null; ) {
          index.applyRecord(record);
          if (position == positions.getLast()
              && index.getEndPosition() > bounds.getSyncedPosition()) {
            unsyncedRecords.add(record);
          }
        }
        endPosition = index.getEndPosition();
        boolean mustBeSynced =
            position != positions.getLast() || endPosition < bounds.getSyncedPosition();
        if (reader.getOffset() < reader.getSize() && mustBeSynced) {
          throw reader.createCorruptionError();
        }
      }
    }
    if (endPosition < bounds.getSyncedPosition()) {
      throw createGapError(directory, index, endPosition, bounds.getSyncedPosition());
    }
    Set<Long> checkpointIds = verifyShards(directory, index);

    if (!positions.isEmpty()) {
      rewriteTail(
          directory.getSegment(positions.getLast()),
          unsyncedRecords,
          endPosition - positions.getLast());
    }
    DurableFiles.syncPath(directory.getPath());
    DurableFiles.syncPath(directory.getPath().resolve(".."));
    bounds.setSyncedPosition(endPosition);
    bounds.sync();

    for (long position : allPositions.subList(0, allPositions.size() - positions.size())) {
      DurableFiles.deleteFile(directory.getSegment(position).path());
    }
    for (long fileId : directory.listCheckpointIds()) {
      if (!checkpointIds.contains(fileId)) {
        DurableFiles.deleteFile(directory.getCheckpoint(fileId).path());
      }
    }
    index.addSegment(endPosition);
    return index;
  }

  /** Returns the ids of the checkpoint files in use. */
  private static Set<Long> verifyShards(DataDirectory directory, LogIndex index) {
    Set<Long> checkpointIds = new HashSet<>();
    index
        .getShards()
        .forEach(
            (shardId, shard) -> {
              if (shard.getFirstIndex() != shard.getCheckpointIndex() + 1) {
                throw DiskException.forCorruption(
                    directory.getPath(),
                    "shard %d has a checkpoint at index %d, but its entries start at index %d"
                        .formatted(shardId, shard.getCheckpointIndex(), shard.getFirstIndex()));
              }
              Checkpoint checkpoint = shard.getCheckpoint();
              if (checkpoint != null) {
                verifySize(directory.getCheckpoint(checkpoint.fileId()).path(), checkpoint);
                checkpointIds.add(checkpoint.fileId());
              }
            });
    return checkpointIds;
  }

  private static void verifySize(Path file, Checkpoint checkpoint) {
    try {
      long size = Files.size(file);
      if (size != checkpoint.fileSize()) {
        throw DiskException.forCorruption(
            file, "it has " + size + " bytes, expected " + checkpoint.fileSize());
      }
    } catch (IOException e) {
      throw DiskException.forIoError(file, e);
    }
  }

  private static DiskException createGapError(
      DataDirectory directory, LogIndex index, long endPosition, long expectedPosition) {
    List<Long> scannedPositions = index.listSegmentPositions();
    String defect =
        "the log ends at position %d, but was synced up to position %d: %s is missing or empty"
            .formatted(endPosition, expectedPosition, directory.getSegment(endPosition).path());
    if (!scannedPositions.isEmpty()) {
      defect += ", or " + directory.getSegment(scannedPositions.getLast()).path() + " is truncated";
    }
    return DiskException.forCorruption(directory.getPath(), defect);
  }

  /**
   * Makes {@code records} the durable end of a segment of {@code size} bytes. They may exist only
   * in the page cache, and after a failed sync in pages that count as clean, which no sync writes.
   */
  private static void rewriteTail(RecordFile segment, List<DiskRecord> records, long size) {
    long offset = size - records.stream().mapToLong(DiskRecord::getSize).sum();
    try (FileChannel channel = FileChannel.open(segment.path(), WRITE);
        OutputStream output =
            new BufferedOutputStream(Channels.newOutputStream(channel.position(offset)))) {
      for (DiskRecord record : records) {
        output.write(record.encodeHeader(segment.salt(), offset));
        output.write(record.payload());
        offset += record.getSize();
      }
      output.flush();
      channel.truncate(size).force(true);
    } catch (IOException e) {
      throw DiskException.forIoError(segment.path(), e);
    }
  }
}
