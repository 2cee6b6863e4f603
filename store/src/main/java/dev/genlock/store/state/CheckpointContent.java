package dev.genlock.store.state;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.file.RowFile;
import java.util.ArrayList;
import java.util.List;

/** What a checkpoint in progress has yet to write, and the files that it has referred to. */
public final class CheckpointContent {
  /** The rows that the checkpoint holds itself. */
  RowBlockWriter rows = new RowBlockWriter(0);

  private final List<byte[]> fileChunks = new ArrayList<>();
  private final List<RowFile> retainedFiles = new ArrayList<>();
  private final List<RowFile> files = new ArrayList<>();
  private long tableFileBytes;

  /** Returns the chunks that were added since the last call. */
  public List<byte[]> takeChunks() {
    List<byte[]> chunks = new ArrayList<>(fileChunks);
    fileChunks.clear();
    if (rows.size() > 0) {
      chunks.add(rows.toByteArray());
    }
    // A replica keeps this object until its next checkpoint, so the buffer is not reused.
    rows = new RowBlockWriter(0);
    return chunks;
  }

  /** Returns the files that must be committed before the checkpoint. */
  public List<RowFile> getFiles() {
    return files;
  }

  /** Returns the size of the files that the checkpoint has written for changed tables. */
  public long getTableFileBytes() {
    return tableFileBytes;
  }

  /** Records a file of a recovered checkpoint, and takes over the caller's reference. */
  public void addRecoveredFile(RowFile file) {
    retainedFiles.add(file);
    files.add(file);
  }

  /** Call it once no start can find the checkpoint. */
  public void releaseFiles() {
    retainedFiles.forEach(RowFile::release);
    retainedFiles.clear();
    files.clear();
  }

  /** Returns an empty file, which lasts until {@link #releaseFiles}. */
  RowFile createFile(ShardState state) {
    retainedFiles.add(state.getFiles().createFile());
    return retainedFiles.getLast();
  }

  /** Refers to {@code blocks} as rows of the table or archive {@code tableId}. */
  void addFile(int tableId, RowFile.Prefix blocks) {
    addRecoveredFile(blocks.file().retain());
    fileChunks.add(FileChunks.encodeChunk(tableId, blocks));
  }

  /** As {@link #addFile}, for a file that the checkpoint has written because its table changed. */
  void addScannedFile(int tableId, RowFile file) {
    addFile(tableId, file.getPrefix());
    tableFileBytes += file.getByteCount();
  }
}
