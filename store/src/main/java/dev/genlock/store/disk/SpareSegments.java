package dev.genlock.store.disk;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Keeps the files of unused segments, so that later segments overwrite them. Syncing an overwrite
 * changes no file metadata, and so takes about half the time and CPU of syncing an append. The old
 * records are invalid under the new name, which is part of their checksum's salt. Thread-safe.
 */
final class SpareSegments {
  private final DataDirectory directory;
  private final ConcurrentLinkedQueue<Path> files;

  SpareSegments(DataDirectory directory) {
    this.directory = directory;
    files = new ConcurrentLinkedQueue<>(directory.listSpareSegments());
  }

  /** Keeps a segment that is no longer part of the log. */
  void addSegment(long position) {
    Path spare = directory.getSpareSegment(position);
    DurableFiles.renamePath(directory.getSegment(position).path(), spare);
    files.add(spare);
  }

  /** Deletes the spares beyond {@code limit}. */
  void deleteSurplus(int limit) {
    for (Path surplus; files.size() > limit && (surplus = files.poll()) != null; ) {
      DurableFiles.deleteFile(surplus);
    }
  }

  /** Opens the segment at {@code position}, and makes its directory entry durable. */
  RecordFileWriter openSegment(long position, ByteBuffer buffer) {
    RecordFile file = directory.getSegment(position);
    // An operator may delete spares at any time.
    for (Path spare; (spare = files.poll()) != null; ) {
      if (DurableFiles.renameIfExists(spare, file.path())) {
        return new RecordFileWriter(file, buffer);
      }
    }
    RecordFileWriter writer = new RecordFileWriter(file, buffer);
    DurableFiles.syncPath(directory.getPath());
    return writer;
  }
}
