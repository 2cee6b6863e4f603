package dev.genlock.store.state;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.file.RowFile;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Reads the files of a {@link TableCopy}, which costs a fraction of a scan of its table. It keeps
 * no file from being deleted, so it is valid only while the copy does not change.
 */
final class CopyScan {
  private final TableCopy copy;
  private final long changeCount;
  private final ArrayDeque<RowFile.Prefix> parts;
  private int blockIndex;
  private int offset;

  CopyScan(TableCopy copy, List<RowFile.Prefix> parts) {
    this.copy = copy;
    changeCount = copy.getChangeCount();
    this.parts = new ArrayDeque<>(parts);
  }

  boolean isValid() {
    return copy.getChangeCount() == changeCount && !parts.getFirst().file().isDamaged();
  }

  boolean isFinished() {
    return parts.isEmpty();
  }

  /**
   * Adds rows of one block to {@code output}, up to about {@code maxBytes}. Requires {@link
   * #isValid}, and returns false if it waits for the disk.
   */
  boolean readPage(int maxBytes, int tableId, RowBlockWriter output) {
    RowFile.Prefix part = parts.getFirst();
    byte[] block = part.file().findBlock(blockIndex);
    if (block == null) {
      return false;
    }
    RowBlockReader row = new RowBlockReader(block, offset, block.length - offset);
    while (row.getEndOffset() - offset < maxBytes && row.next()) {
      output.append(tableId, row);
    }
    offset = row.getEndOffset();
    if (offset == block.length) {
      offset = 0;
      part.file().evictBlock(blockIndex);
      if (++blockIndex == part.blockCount()) {
        blockIndex = 0;
        parts.removeFirst();
      }
    }
    return true;
  }
}
