package dev.genlock.store.disk;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint file while the checkpoint thread writes it. It counts only once the log names it.
 */
final class CheckpointFile {
  private final DataDirectory directory;
  private final long fileId;
  private final ByteBuffer sharedBuffer;
  private @Nullable RecordFileWriter writer;

  CheckpointFile(DataDirectory directory, long fileId, ByteBuffer sharedBuffer) {
    this.directory = directory;
    this.fileId = fileId;
    this.sharedBuffer = sharedBuffer;
  }

  void writeRecord(DiskRecord record) {
    getWriter().writeThrough(record);
  }

  /** Makes the file and its directory entry durable. */
  Checkpoint finishFile(long index, long tableFileBytes) {
    try (RecordFileWriter output = getWriter()) {
      output.sync();
      DurableFiles.syncPath(directory.getPath());
      return new Checkpoint(index, fileId, output.getSize(), tableFileBytes);
    }
  }

  void closeFile() {
    if (writer != null) {
      writer.close();
    }
  }

  void deleteFile() {
    closeFile();
    DurableFiles.deleteFile(directory.getCheckpoint(fileId).path());
  }

  private RecordFileWriter getWriter() {
    if (writer == null) {
      writer = new RecordFileWriter(directory.getCheckpoint(fileId), sharedBuffer);
    }
    return writer;
  }
}
