package dev.genlock.store.state;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.store.table.RowPrefetcher;
import dev.genlock.store.table.RowTable;

/**
 * Puts row blocks into a shard's tables. It works in windows and loads each window's slots and rows
 * before it writes any, so that their cache misses overlap.
 */
final class RowLoader {
  private static final int WINDOW_ROWS = 32;

  private final ShardTable[] tables = new ShardTable[WINDOW_ROWS];
  private final long[] hashes = new long[WINDOW_ROWS];
  private final int[] keyOffsets = new int[WINDOW_ROWS];
  private final int[] keyLengths = new int[WINDOW_ROWS];
  private final int[] rowOffsets = new int[WINDOW_ROWS];
  private final int[] rowLengths = new int[WINDOW_ROWS];

  private final RowPrefetcher prefetcher = new RowPrefetcher();

  void load(ShardState state, byte[] bytes, RowBlockReader rows) {
    int count = 0;
    while (rows.next()) {
      ShardTable table = state.findTableForRow(rows.getTableId());
      if (table == null) {
        continue;
      }
      if (table instanceof ShardTable.Source source) {
        source.newestEventTimeMicros =
            Math.max(
                source.newestEventTimeMicros,
                RowHeader.getEventTimeMicros(bytes, rows.getRowOffset()));
      }
      tables[count] = table;
      hashes[count] = KeyHash.compute(bytes, rows.getKeyOffset(), rows.getKeyLength());
      keyOffsets[count] = rows.getKeyOffset();
      keyLengths[count] = rows.getKeyLength();
      rowOffsets[count] = rows.getRowOffset();
      rowLengths[count] = rows.getRowLength();
      if (++count == WINDOW_ROWS) {
        putWindow(state, bytes, count);
        count = 0;
      }
    }
    putWindow(state, bytes, count);
  }

  private void putWindow(ShardState state, byte[] bytes, int count) {
    for (int i = 0; i < count; i++) {
      prefetcher.addKey(tables[i].getRows(), hashes[i]);
    }
    prefetcher.flush();
    for (int i = 0; i < count; i++) {
      RowTable rows = tables[i].getRows();
      long byteCount = rows.getByteCount();
      if (tables[i] instanceof ShardTable.Source) {
        rows.putUnshared(
            hashes[i], bytes, keyOffsets[i], keyLengths[i], bytes, rowOffsets[i], rowLengths[i]);
      } else {
        rows.put(
            hashes[i], bytes, keyOffsets[i], keyLengths[i], bytes, rowOffsets[i], rowLengths[i]);
      }
      state.addByteCount(tables[i], rows.getByteCount() - byteCount);
    }
  }
}
