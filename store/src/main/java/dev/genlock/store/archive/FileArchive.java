package dev.genlock.store.archive;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.archive.ArchiveFiles.Block;
import dev.genlock.store.table.SourceTable;
import dev.genlock.store.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * An archive as one growing row block: first the blocks in its file, then a tail on the heap, to
 * which added rows and the rows of adopted tables are appended.
 *
 * <p>A row never moves, so its offset is a scan cursor. A removed row is skipped by scans at once,
 * and is overwritten with zeros when its block is next written.
 */
final class FileArchive implements RowArchive {
  // The table id of each row.
  private static final int LIVE_ROW = 0;
  private static final int ZEROED_ROW = 1;

  private final ArchiveStore store;
  private final long fileId;
  private final RemovedRows removedRows;
  private final List<Block> blocks = new ArrayList<>();
  private final ArrayDeque<SourceTable> adoptedTables = new ArrayDeque<>(0);
  private RowBlockWriter tail = new RowBlockWriter(0);
  private long drainCursor;
  private long byteCount;
  private boolean isDropped;

  FileArchive(ArchiveStore store, long fileId, RemovedRows removedRows) {
    this.store = store;
    this.fileId = fileId;
    this.removedRows = removedRows;
  }

  @Override
  public void adoptTable(SourceTable table) {
    checkNotDropped();
    adoptedTables.add(table);
    byteCount += table.getByteCount();
    store.scheduleDrain(this);
  }

  @Override
  public void addRow(RowBlockReader row) {
    checkNotDropped();
    int previousSize = tail.size();
    copyRow(row, LIVE_ROW, tail);
    byteCount += row.getKeyLength() + row.getRowLength();
    store.recordTailGrowth(this, previousSize, tail.size());
  }

  @Override
  public void removeRows(RowBlockReader keyAndHeader) {
    checkNotDropped();
    removedRows.addPrefix(keyAndHeader);
    if (!blocks.isEmpty()) {
      store.recordRemoval(this);
    }
  }

  @Override
  public long scan(long cursor, int maxBytes, int tableId, RowBlockWriter output) {
    long endCursor = cursor + Math.max(1, maxBytes);
    while (!isDropped && (cursor < getFileLength() + tail.size() || hasAdoptedRows())) {
      if (cursor >= endCursor) {
        return cursor;
      }
      long tailOffset = cursor - getFileLength();
      if (tailOffset < 0) {
        int index = findBlockIndex(cursor);
        Block block = blocks.get(index);
        byte[] rows = store.cache.findRows(blocks, index);
        if (rows == null) {
          return cursor;
        }
        int offset = (int) (cursor - block.offset());
        cursor += copyRows(rows, offset, rows.length, endCursor - cursor, tableId, output);
        if (cursor == block.getEndOffset()) {
          store.cache.removeBlock(block);
        }
      } else if (tailOffset < tail.size()) {
        cursor +=
            copyRows(
                tail.getBuffer(),
                (int) tailOffset,
                tail.size(),
                endCursor - cursor,
                tableId,
                output);
      } else if (store.canDrain()) {
        // The scan has overtaken the background drain, and does its next step.
        drainRows((int) Math.min(endCursor - cursor, store.blockBytes));
      } else {
        return cursor;
      }
    }
    return Table.SCAN_END;
  }

  @Override
  public long getByteCount() {
    return byteCount;
  }

  @Override
  public void drop() {
    isDropped = true;
    adoptedTables.forEach(SourceTable::drop);
    adoptedTables.clear();
    removedRows.drop();
    takeTail();
    if (!blocks.isEmpty()) {
      blocks.forEach(store.cache::removeBlock);
      blocks.clear();
      store.files.deleteFile(fileId);
    }
    byteCount = 0;
    store.removeArchive(this);
  }

  boolean hasAdoptedRows() {
    return !adoptedTables.isEmpty();
  }

  /** Moves about {@code maxBytes} of the first adopted table to the tail. */
  void drainRows(int maxBytes) {
    int previousSize = tail.size();
    drainCursor = adoptedTables.getFirst().scan(drainCursor, maxBytes, LIVE_ROW, tail);
    if (drainCursor == Table.SCAN_END) {
      adoptedTables.removeFirst().drop();
      drainCursor = 0;
    }
    store.recordTailGrowth(this, previousSize, tail.size());
    if (!hasAdoptedRows() && !blocks.isEmpty()) {
      // Releases the buffer that the drain has reused.
      writeTail();
    }
  }

  /** Makes the tail, unless it is empty, the file's next block. */
  void writeTail() {
    byte[] rows = takeTail();
    if (rows.length == 0) {
      return;
    }
    zeroRemovedRows(rows);
    blocks.add(new Block(fileId, blocks.size(), getFileLength(), rows.length));
    store.files.writeBlock(blocks.getLast(), rows);
  }

  int getBlockCount() {
    return blocks.size();
  }

  /** Overwrites the removed rows of a block in the file. */
  void purgeBlock(int index, Runnable onPurged) {
    Block block = blocks.get(index);
    store.files.readBlock(
        block,
        rows -> {
          if (!isDropped && zeroRemovedRows(rows)) {
            store.files.writeBlock(block, rows);
          }
          onPurged.run();
        });
  }

  private byte[] takeTail() {
    byte[] rows = tail.toByteArray();
    store.removeTail(this, rows.length);
    if (hasAdoptedRows()) {
      tail.clear();
    } else {
      tail = new RowBlockWriter(0);
    }
    return rows;
  }

  /** Returns whether it changed a row. */
  private boolean zeroRemovedRows(byte[] rows) {
    boolean hasChanged = false;
    for (RowBlockReader row = new RowBlockReader(rows); !removedRows.isEmpty() && row.next(); ) {
      if (row.getTableId() == LIVE_ROW && removedRows.contains(row)) {
        int length = row.getKeyLength() + row.getRowLength();
        LittleEndian.putInt(
            rows, row.getKeyOffset() - RowBlockWriter.ENTRY_HEADER_SIZE, ZEROED_ROW);
        Arrays.fill(rows, row.getKeyOffset(), row.getKeyOffset() + length, (byte) 0);
        byteCount -= length;
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  /** Copies the rows that start within {@code maxBytes}, and returns the length that it passed. */
  private int copyRows(
      byte[] rows, int offset, int endOffset, long maxBytes, int tableId, RowBlockWriter output) {
    RowBlockReader row = new RowBlockReader(rows, offset, endOffset - offset);
    int length = 0;
    while (length < maxBytes && row.next()) {
      if (row.getTableId() == LIVE_ROW && !removedRows.contains(row)) {
        copyRow(row, tableId, output);
      }
      length = row.getRowOffset() + row.getRowLength() - offset;
    }
    return length;
  }

  private static void copyRow(RowBlockReader row, int tableId, RowBlockWriter output) {
    byte[] bytes = row.getBuffer();
    output.append(
        tableId,
        bytes,
        row.getKeyOffset(),
        row.getKeyLength(),
        bytes,
        row.getRowOffset(),
        row.getRowLength());
  }

  private int findBlockIndex(long offset) {
    int index =
        Collections.binarySearch(
            blocks, new Block(fileId, 0, offset, 0), Comparator.comparingLong(Block::offset));
    return index >= 0 ? index : -index - 2;
  }

  private long getFileLength() {
    return blocks.isEmpty() ? 0 : blocks.getLast().getEndOffset();
  }

  private void checkNotDropped() {
    if (isDropped) {
      throw new IllegalStateException("archive " + fileId + " is dropped");
    }
  }
}
