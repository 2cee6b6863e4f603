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
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An archive as one growing row block: first the blocks in its file, then a tail on the heap, to
 * which added rows and the rows of adopted tables are appended.
 *
 * <p>A row never moves, so its offset is a scan cursor. A removed row is skipped by scans at once,
 * and is overwritten with zeros when its block is next written. A purge writes all blocks, and then
 * forgets the removals.
 *
 * <p>The table id of a row holds its generation, which grows after each run of removals. A removal
 * concerns only the generations up to its own, so that a row which is added again stays.
 */
final class FileArchive implements RowArchive {
  /** The generation of a row that has been overwritten. */
  private static final int ZEROED_ROW = 0;

  private final ArchiveStore store;
  private final long fileId;
  private final List<Block> blocks = new ArrayList<>();
  private final ArrayDeque<AdoptedTable> adoptedTables = new ArrayDeque<>(0);
  private RowBlockWriter tail = new RowBlockWriter(0);
  private long drainCursor;
  private long byteCount;
  private boolean isDropped;
  private int generation = 1;
  private boolean isGenerationClosed;

  /** The removals that the running purge overwrites, and the later ones. */
  private @Nullable RemovedRows purgingRows;

  private @Nullable RemovedRows removedRows;

  private record AdoptedTable(SourceTable rows, int generation) {}

  FileArchive(ArchiveStore store, long fileId) {
    this.store = store;
    this.fileId = fileId;
  }

  @Override
  public void adoptTable(SourceTable table) {
    checkNotDropped();
    adoptedTables.add(new AdoptedTable(table, openGeneration()));
    byteCount += table.getByteCount();
    store.scheduleDrain(this);
  }

  @Override
  public void addRow(RowBlockReader row) {
    checkNotDropped();
    int previousSize = tail.size();
    copyRow(row, openGeneration(), tail);
    byteCount += row.getKeyLength() + row.getRowLength();
    store.recordTailGrowth(this, previousSize, tail.size());
  }

  @Override
  public void removeRows(RowBlockReader keyAndHeader) {
    checkNotDropped();
    if (removedRows == null) {
      removedRows = store.createRemovedRows();
    }
    removedRows.addPrefix(keyAndHeader, generation);
    isGenerationClosed = true;
    store.recordRemoval(this);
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
    adoptedTables.forEach(table -> table.rows.drop());
    adoptedTables.clear();
    Stream.of(purgingRows, removedRows).filter(Objects::nonNull).forEach(RemovedRows::drop);
    purgingRows = null;
    removedRows = null;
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
    AdoptedTable table = adoptedTables.getFirst();
    drainCursor = table.rows.scan(drainCursor, maxBytes, table.generation, tail);
    if (drainCursor == Table.SCAN_END) {
      adoptedTables.removeFirst().rows.drop();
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
    zeroRemovedRows(rows, rows.length);
    blocks.add(new Block(fileId, blocks.size(), getFileLength(), rows.length));
    store.files.writeBlock(blocks.getLast(), rows);
  }

  int getBlockCount() {
    return blocks.size();
  }

  /** Selects the removals that the next {@link #endPurge} forgets. */
  void beginPurge() {
    purgingRows = removedRows;
    removedRows = null;
  }

  /** Requires that every block has been purged since {@link #beginPurge}, and no adopted rows. */
  void endPurge() {
    if (purgingRows != null) {
      zeroRemovedRows(tail.getBuffer(), tail.size());
      purgingRows.drop();
      purgingRows = null;
    }
  }

  /** Overwrites the removed rows of a block in the file. */
  void purgeBlock(int index, Runnable onPurged) {
    Block block = blocks.get(index);
    store.files.readBlock(
        block,
        rows -> {
          if (!isDropped && zeroRemovedRows(rows, rows.length)) {
            store.files.writeBlock(block, rows);
            store.cache.removeBlock(block);
          }
          onPurged.run();
        });
  }

  private int openGeneration() {
    generation += isGenerationClosed ? 1 : 0;
    isGenerationClosed = false;
    return generation;
  }

  private boolean isRemoved(RowBlockReader row) {
    return (purgingRows != null && purgingRows.contains(row, row.getTableId()))
        || (removedRows != null && removedRows.contains(row, row.getTableId()));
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
  private boolean zeroRemovedRows(byte[] rows, int size) {
    boolean hasRemovals = purgingRows != null || removedRows != null;
    boolean hasChanged = false;
    for (RowBlockReader row = new RowBlockReader(rows, 0, size); hasRemovals && row.next(); ) {
      if (row.getTableId() != ZEROED_ROW && isRemoved(row)) {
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
      if (row.getTableId() != ZEROED_ROW && !isRemoved(row)) {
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
