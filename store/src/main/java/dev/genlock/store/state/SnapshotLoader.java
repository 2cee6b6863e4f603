package dev.genlock.store.state;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.store.file.RowFile;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Adds the chunks of a {@link StateScan} to a voter's state, and turns them into a checkpoint. Each
 * table or archive that spans chunks becomes a file as it arrives, so its rows are written once.
 */
public final class SnapshotLoader {
  private final ShardState state;
  private final CheckpointContent content;
  private @Nullable RowFile file;
  private int fileTableId;

  public SnapshotLoader(ShardState state, CheckpointContent content) {
    this.state = state;
    this.content = content;
  }

  public void addChunk(byte[] chunk, boolean isLast) {
    int startOffset = 0;
    int endOffset = 0;
    int rowCount = 0;
    int tableId = 0;
    for (RowBlockReader row = new RowBlockReader(chunk); row.next(); rowCount++) {
      if (rowCount > 0 && row.getTableId() != tableId) {
        addRun(tableId, Arrays.copyOfRange(chunk, startOffset, endOffset), rowCount, false);
        startOffset = endOffset;
        rowCount = 0;
      }
      tableId = row.getTableId();
      endOffset = row.getEndOffset();
    }
    if (rowCount > 0) {
      byte[] rows = startOffset == 0 ? chunk : Arrays.copyOfRange(chunk, startOffset, endOffset);
      addRun(tableId, rows, rowCount, !isLast);
    }
    if (isLast) {
      finishFile();
    }
  }

  /**
   * Loads {@code rowCount} rows of {@code tableId}. A scan returns the rows of each table
   * consecutively, so a different {@code tableId} ends the current file.
   */
  private void addRun(int tableId, byte[] rows, int rowCount, boolean mayContinue) {
    if (tableId != fileTableId) {
      finishFile();
    }
    if (file == null && mayContinue) {
      file = content.createFile(state);
      fileTableId = tableId;
    }
    if (file != null) {
      if (!TableIds.isArchive(tableId)) {
        state.loadFileRows(rows);
      }
      file.appendBlock(rows, rowCount);
      return;
    }
    state.loadChunk(rows);
    for (RowBlockReader row = new RowBlockReader(rows); row.next(); ) {
      content.rows.append(tableId, row);
    }
  }

  private void finishFile() {
    if (file != null) {
      content.addFile(fileTableId, file.getPrefix());
      state.attachFile(fileTableId, file);
      file = null;
    }
  }
}
