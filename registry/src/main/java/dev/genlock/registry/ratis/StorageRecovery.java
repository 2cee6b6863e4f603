package dev.genlock.registry.ratis;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs what a crash, a power loss or a failed sync leaves in a group's directory, before Ratis
 * loads it. Ratis takes a torn entry in preallocated space for damage, and a truncated file for a
 * shorter log; the number of acknowledged entries tells the two apart.
 */
final class StorageRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(StorageRecovery.class);

  private StorageRecovery() {}

  /**
   * Returns the index after the last entry, all of which are durable.
   *
   * @param acknowledgedCount the index after the last acknowledged entry. If it is unknown, any
   *     invalid entry is damage.
   * @throws DamagedDataException if an acknowledged entry is invalid or missing
   */
  static long recoverStorage(GroupFiles files, OptionalLong acknowledgedCount) throws IOException {
    recoverSnapshots(files);
    long snapshotCount = files.findSnapshot().map(snapshot -> snapshot.index() + 1).orElse(0L);
    List<SegmentFile> segments = SegmentFile.listSegments(files.getLogDirectory());
    long logCount = 0;
    SegmentFile.Content content = new SegmentFile.Content(List.of(), null);
    for (SegmentFile segment : segments) {
      boolean isLast = segment.equals(segments.getLast());
      if (isLast) {
        rewriteFile(segment.path());
      }
      long expectedIndex = Math.max(logCount, snapshotCount);
      if (segment.startIndex() > expectedIndex) {
        throw new DamagedDataException(
            "the entries from index %d up to %s are missing"
                .formatted(expectedIndex, segment.path()));
      }
      content = segment.readContent();
      logCount = segment.startIndex() + content.entries().size();
      if (content.defect() != null
          && (!isLast || logCount < acknowledgedCount.orElse(Long.MAX_VALUE))) {
        throw new DamagedDataException(
            "%s is corrupt at index %d: %s".formatted(segment.path(), logCount, content.defect()));
      }
    }
    long entryCount = Math.max(logCount, snapshotCount);
    if (entryCount < acknowledgedCount.orElse(0)) {
      throw new DamagedDataException(
          "the log in %s ends before index %d, but was acknowledged up to index %d"
              .formatted(files.getLogDirectory(), entryCount, acknowledgedCount.orElse(0) - 1));
    }
    if (logCount < snapshotCount) {
      // The purge that follows the installation of a snapshot was interrupted.
      for (SegmentFile segment : segments) {
        Files.delete(segment.path());
      }
    } else if (!segments.isEmpty()) {
      truncateSegment(segments.getLast(), content);
    }
    for (Path directory : files.listDirectories()) {
      DirectorySync.force(directory);
    }
    return entryCount;
  }

  /** Ratis installs a snapshot by moving the old directory aside and the new one into place. */
  private static void recoverSnapshots(GroupFiles files) throws IOException {
    Path directory = files.getSnapshotDirectory();
    for (Path replaced : files.listReplacedSnapshotDirectories().reversed()) {
      if (Files.exists(directory)) {
        FileUtils.deleteFully(replaced);
      } else {
        Files.move(replaced, directory);
      }
    }
    FileUtils.deleteFully(files.getReceivedSnapshotDirectory());
    for (Path file : DirectorySync.listDirectory(directory)) {
      if (file.toString().endsWith(".tmp")) {
        Files.delete(file);
      }
    }
  }

  /**
   * After a failed sync the page cache holds pages that count as clean but are not on disk. Only
   * writing them again makes the next sync cover them.
   */
  private static void rewriteFile(Path file) throws IOException {
    byte[] content;
    try {
      content = Files.readAllBytes(file);
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException e) {
      throw new DamagedDataException(file + " is unreadable: " + e);
    }
    Files.write(file, content, WRITE);
    DirectorySync.force(file);
  }

  private static void truncateSegment(SegmentFile segment, SegmentFile.Content content)
      throws IOException {
    int entryCount = content.entries().size();
    if (content.defect() != null) {
      LOG.warn(
          "Removing the incomplete, unacknowledged entries from index {} of {}",
          segment.startIndex() + entryCount,
          segment.path());
    }
    if (entryCount == 0) {
      Files.delete(segment.path());
      return;
    }
    try (FileChannel channel = FileChannel.open(segment.path(), WRITE)) {
      channel.truncate(content.countBytes()).force(true);
    }
    if (!segment.open()) {
      // Ratis truncates a closed segment first, and renames it afterwards.
      Files.move(segment.path(), segment.getClosedPath(entryCount));
    }
  }
}
