package dev.genlock.store.materialization.backfill;

import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.materialization.row.EntryBuilder;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.materialization.write.ShardContext;
import dev.genlock.store.state.TableCommand;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Removes stopped columns from the records. It queues no rows, so it runs on a full node too. */
public final class ColumnRemoval extends ColumnTask {
  public ColumnRemoval(ShardContext shard, int sourceId, Set<Long> columnIds) {
    super(shard, sourceId, columnIds, TableCommand.Kind.DROP_COLUMN, null);
  }

  @Override
  public boolean isCostly() {
    return false;
  }

  @Override
  public @Nullable Write readPage(int pageBytes, long nowMicros, Write.Callback callback) {
    EntryBuilder entry = shard.node().entry;
    for (RowBlockReader key = scanPage(pageBytes).createReader(); key.next(); ) {
      int tableId = getTableId(key.getTableId());
      long keyHash = key.computeKeyHash();
      // A backfill may have changed the record in this entry.
      if (entry.findCurrentRow(shard.state(), tableId, keyHash, key)
          && removeColumns(entry.currentRow, entry.currentOffset, entry.currentLength)) {
        entry.addBackfillRow(tableId, keyHash, key, record);
      }
    }
    return null;
  }

  @Override
  public void addRows(Write write, RowBlockWriter expandedRows, long nowMicros) {
    throw new IllegalStateException("a column removal has no writes");
  }

  /** Writes the record without the columns, and returns whether it had any of them. */
  private boolean removeColumns(byte[] row, int offset, int length) {
    boolean hasRemovedColumn = false;
    record.begin(row, offset, length);
    for (int position = DerivedColumns.getStart(row, offset, length);
        position < DerivedColumns.getEnd(offset, length);
        position = DerivedColumns.getNextPosition(row, position)) {
      if (columnIds.contains(DerivedColumns.getId(row, position))) {
        hasRemovedColumn = true;
      } else {
        record.copyColumn(row, position);
      }
    }
    return hasRemovedColumn;
  }
}
