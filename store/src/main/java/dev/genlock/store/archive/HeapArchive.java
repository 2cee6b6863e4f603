package dev.genlock.store.archive;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.RowTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An archive that keeps its few rows on the heap. */
public final class HeapArchive implements RowArchive {
  private final List<Row> rows = new ArrayList<>();
  private final List<Row> removals = new ArrayList<>();

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record Row(byte[] key, byte[] bytes) {
    static Row copyFrom(RowBlockReader reader) {
      int rowOffset = reader.getRowOffset();
      return new Row(
          Arrays.copyOfRange(reader.getBuffer(), reader.getKeyOffset(), rowOffset),
          Arrays.copyOfRange(reader.getBuffer(), rowOffset, rowOffset + reader.getRowLength()));
    }

    boolean startsWith(Row prefix) {
      int length = prefix.bytes.length;
      return Arrays.equals(key, prefix.key)
          && Arrays.equals(bytes, 0, Math.min(length, bytes.length), prefix.bytes, 0, length);
    }
  }

  @Override
  public void adoptTable(RowTable table) {
    RowBlockWriter block = new RowBlockWriter();
    table.scan(0, Integer.MAX_VALUE, 0, block);
    table.drop();
    for (RowBlockReader reader = new RowBlockReader(block.toByteArray()); reader.next(); ) {
      addRow(reader);
    }
  }

  @Override
  public void addRow(RowBlockReader row) {
    rows.add(Row.copyFrom(row));
  }

  @Override
  public void removeRows(RowBlockReader keyAndHeader) {
    removals.add(Row.copyFrom(keyAndHeader));
  }

  @Override
  public long scan(long cursor, int maxBytes, int tableId, RowBlockWriter output) {
    long endSize = (long) output.size() + Math.max(1, maxBytes);
    int index = (int) cursor;
    for (; index < rows.size() && output.size() < endSize; index++) {
      Row row = rows.get(index);
      if (removals.stream().noneMatch(row::startsWith)) {
        output.append(tableId, row.key, 0, row.key.length, row.bytes, 0, row.bytes.length);
      }
    }
    return index < rows.size() ? index : RowTable.SCAN_END;
  }

  @Override
  public long getByteCount() {
    return rows.stream().mapToLong(row -> row.key.length + row.bytes.length).sum();
  }

  @Override
  public void drop() {
    rows.clear();
  }
}
