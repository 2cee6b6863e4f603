package dev.genlock.store.state;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.store.events.EventBatch;
import dev.genlock.store.events.EventTable;
import dev.genlock.store.table.SourceTable;
import org.jspecify.annotations.Nullable;

/**
 * Puts row blocks into a shard's tables, where an empty row removes its key. It works in windows
 * and loads each window's slots and rows before it writes any, so that their cache misses overlap.
 */
final class RowLoader {
  private static final int WINDOW_ROWS = 32;

  private final SourceTable[] destinations = new SourceTable[WINDOW_ROWS];
  private final long[] hashes = new long[WINDOW_ROWS];
  private final int[] keyOffsets = new int[WINDOW_ROWS];
  private final int[] keyLengths = new int[WINDOW_ROWS];
  private final int[] rowOffsets = new int[WINDOW_ROWS];
  private final int[] rowLengths = new int[WINDOW_ROWS];

  private final boolean[] unshared = new boolean[WINDOW_ROWS];
  private final ShardState state;
  private @Nullable EventBatch events;
  private int count;

  RowLoader(ShardState state) {
    this.state = state;
  }

  /**
   * Puts the rows, apart from events and a last window, and returns their count. All calls up to a
   * {@link #flush} must read one array.
   *
   * @param areUnshared true if no other thread can be reading the served rows that these replace
   * @param areInFile true if the caller adds the rows to their table's {@link TableCopy}
   */
  int addRows(RowBlockReader rows, boolean areUnshared, boolean areInFile) {
    byte[] bytes = rows.getBuffer();
    int rowCount = 0;
    ShardTable table = null;
    while (rows.next()) {
      int tableId = rows.getTableId();
      if (!state.getLoadedSources().contains(TableIds.getBaseId(tableId))) {
        continue;
      }
      rowCount++;
      if (rows.getRowLength() > 0 && !TableIds.isArchiveRemoval(tableId)) {
        state.recordRowTime(
            RowTrailer.getExpiryMicros(bytes, rows.getRowOffset(), rows.getRowLength()));
      }
      if (TableIds.isArchive(tableId)) {
        state.applyToArchive(rows);
        continue;
      }
      if (table == null || table.getId() != TableIds.getBaseId(tableId)) {
        table = state.findTableForRow(TableIds.getBaseId(tableId));
      }
      if (table == null) {
        continue;
      }
      boolean isStaged = TableIds.isStaged(tableId);
      if (!areInFile) {
        (isStaged ? table.stagedCopy : table.copy).invalidate();
      }
      if (rows.getRowLength() > 0) {
        (isStaged ? table.newestStagedRow : table.newestRow).recordRow(rows);
      }
      SourceTable destination = state.getRowsFor(table, isStaged, rows);
      if (destination instanceof EventTable eventTable) {
        if (events == null) {
          events = new EventBatch(state.getPrefetcher());
        }
        events.addRow(eventTable, rows);
        continue;
      } else if (isStaged || areInFile) {
        putUnreadRow(destination, rows);
        continue;
      }
      destinations[count] = destination;
      hashes[count] = rows.computeEntityKeyHash();
      keyOffsets[count] = rows.getKeyOffset();
      keyLengths[count] = rows.getKeyLength();
      rowOffsets[count] = rows.getRowOffset();
      rowLengths[count] = rows.getRowLength();
      unshared[count] = areUnshared || isStaged;
      if (++count == WINDOW_ROWS) {
        putWindow(bytes);
      }
    }
    return rowCount;
  }

  /**
   * Writes or removes {@code row} in {@code table}, with deferred publication. {@code table} must
   * have no readers, like a staged table or one whose file is being loaded.
   */
  private static void putUnreadRow(SourceTable table, RowBlockReader row) {
    byte[] bytes = row.getBuffer();
    long hash = row.computeEntityKeyHash();
    if (row.getRowLength() == 0) {
      table.remove(hash, bytes, row.getKeyOffset(), row.getKeyLength());
    } else {
      table.putDeferred(
          hash,
          bytes,
          row.getKeyOffset(),
          row.getKeyLength(),
          bytes,
          row.getRowOffset(),
          row.getRowLength());
    }
  }

  void flush(byte[] bytes) {
    putWindow(bytes);
    if (events != null) {
      events.applyChanges();
    }
  }

  private void putWindow(byte[] bytes) {
    int windowRowCount = count;
    count = 0;
    for (int i = 0; i < windowRowCount; i++) {
      state.getPrefetcher().addKey(destinations[i], hashes[i]);
    }
    state.getPrefetcher().flush();
    for (int i = 0; i < windowRowCount; i++) {
      SourceTable rows = destinations[i];
      if (rowLengths[i] == 0) {
        rows.remove(hashes[i], bytes, keyOffsets[i], keyLengths[i]);
      } else if (unshared[i]) {
        rows.putUnshared(
            hashes[i], bytes, keyOffsets[i], keyLengths[i], bytes, rowOffsets[i], rowLengths[i]);
      } else {
        rows.put(
            hashes[i], bytes, keyOffsets[i], keyLengths[i], bytes, rowOffsets[i], rowLengths[i]);
      }
    }
  }
}
