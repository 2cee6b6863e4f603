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
  private final ConcurrentLinkedQueue<Spare> files = new ConcurrentLinkedQueue<>();

  private record Spare(Path path, long byteCount) {}

  SpareSegments(DataDirectory directory) {
    this.directory = directory;
    directory.listSpareSegments().forEach(this::addFile);
  }

  /** Keeps a segment that is no longer part of the log. */
  void addSegment(long position) {
    Path spare = directory.getSpareSegment(position);
    DurableFiles.renamePath(directory.getSegment(position).path(), spare);
    addFile(spare);
  }

  long getByteCount() {
    return files.stream().mapToLong(Spare::byteCount).sum();
  }

  void deleteAll() {
    deleteSurplus(0);
  }

  /** Deletes the spares beyond {@code limit}. */
  void deleteSurplus(int limit) {
    for (Spare surplus; files.size() > limit && (surplus = files.poll()) != null; ) {
      DurableFiles.deleteFile(surplus.path);
    }
  }

  /** Opens the segment at {@code position}, and makes its directory entry durable. */
  RecordFileWriter openSegment(long position, ByteBuffer buffer) {
    RecordFile file = directory.getSegment(position);
    // An operator may delete spares at any time.
    for (Spare spare; (spare = files.poll()) != null; ) {
      if (DurableFiles.renameIfExists(spare.path, file.path())) {
        return new RecordFileWriter(file, buffer);
      }
    }
    RecordFileWriter writer = new RecordFileWriter(file, buffer);
    DurableFiles.syncPath(directory.getPath());
    return writer;
  }

  private void addFile(Path path) {
    files.add(new Spare(path, path.toFile().length()));
  }
}
