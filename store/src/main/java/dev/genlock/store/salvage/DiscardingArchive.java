package dev.genlock.store.salvage;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.archive.RowArchive;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.SourceTable;

/** Keeps no rows, because a backup holds no replaced data versions. */
final class DiscardingArchive implements RowArchive {
  @Override
  public void adoptTable(SourceTable table) {
    table.drop();
  }

  @Override
  public void addRow(RowBlockReader row) {}

  @Override
  public void removeRows(RowBlockReader keyAndHeader) {}

  @Override
  public long scan(long cursor, int maxBytes, int tableId, RowBlockWriter output) {
    return RowTable.SCAN_END;
  }

  @Override
  public long getByteCount() {
    return 0;
  }

  @Override
  public void drop() {}
}
