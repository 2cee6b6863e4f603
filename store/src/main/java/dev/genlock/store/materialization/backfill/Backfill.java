package dev.genlock.store.materialization.backfill;

import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.store.materialization.generation.TransformPlan;
import dev.genlock.store.materialization.row.EntryBuilder;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.materialization.write.BackfillPacer;
import dev.genlock.store.materialization.write.ShardContext;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.state.TableIds;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds started columns to the records that lack them. */
public final class Backfill extends ColumnTask {
  private final long[] sortedColumnIds;
  private final TransformPlan plan;

  public Backfill(ShardContext shard, int sourceId, Set<Long> columnIds, BackfillPacer pacer) {
    super(shard, sourceId, columnIds, TableCommand.Kind.COMPLETE_COLUMN, pacer);
    sortedColumnIds = columnIds.stream().mapToLong(Long::longValue).sorted().toArray();
    plan = shard.node().generations.createBackfillPlan(sourceId, columnIds);
  }

  @Override
  public boolean isCostly() {
    return plan.isCostly();
  }

  @Override
  public @Nullable Write readPage(int pageBytes, long nowMicros, Write.Callback callback) {
    RowBlockWriter page = scanPage(pageBytes);
    RowBlockWriter incompleteRows = shard.node().clearExpandedRows();
    for (RowBlockReader row = page.createReader(); row.next(); ) {
      if (!DerivedColumns.hasColumns(
          row.getBuffer(), row.getRowOffset(), row.getRowLength(), sortedColumnIds)) {
        incompleteRows.append(row.getTableId(), row);
      }
    }
    if (incompleteRows.size() == 0) {
      return null;
    }
    return new Write(incompleteRows.toByteArray(), Write.Kind.BACKFILL, 0, _ -> plan, 0, callback);
  }

  /** A key that was written since the scan has its columns, and one that was removed needs none. */
  @Override
  public void addRows(Write write, RowBlockWriter expandedRows, long nowMicros) {
    EntryBuilder entry = shard.node().entry;
    RowBlockReader first = write.readRemainingRows();
    first.next();
    int tableId = getTableId(first.getTableId());
    if (TableIds.isArchive(tableId)) {
      return;
    }
    for (RowBlockReader row = expandedRows.createReader(); row.next(); ) {
      long keyHash = row.computeKeyHash();
      if (entry.findCurrentRow(shard.state(), tableId, keyHash, row) && isCurrentRow(entry, row)) {
        mergeColumns(entry, row);
        entry.addBackfillRow(tableId, keyHash, row, record);
      }
    }
  }

  /** Ignores the trailers, which can change while the values stay. */
  private static boolean isCurrentRow(EntryBuilder entry, RowBlockReader row) {
    byte[] block = row.getBuffer();
    int offset = row.getRowOffset();
    return RowHeader.getEventTimeMicros(block, offset)
            == RowHeader.getEventTimeMicros(entry.currentRow, entry.currentOffset)
        && Arrays.equals(
            block,
            offset + RowHeader.SOURCE_HEADER_SIZE,
            offset + RowTrailer.getValueLength(block, offset, row.getRowLength()),
            entry.currentRow,
            entry.currentOffset + RowHeader.SOURCE_HEADER_SIZE,
            entry.currentOffset
                + RowTrailer.getValueLength(
                    entry.currentRow, entry.currentOffset, entry.currentLength));
  }

  /** Writes the current record with its own columns and those of {@code computedRow}. */
  private void mergeColumns(EntryBuilder entry, RowBlockReader computedRow) {
    byte[] current = entry.currentRow;
    int currentPosition =
        DerivedColumns.getStart(current, entry.currentOffset, entry.currentLength);
    int currentEnd = DerivedColumns.getEnd(entry.currentOffset, entry.currentLength);
    byte[] computed = computedRow.getBuffer();
    int position =
        DerivedColumns.getStart(computed, computedRow.getRowOffset(), computedRow.getRowLength());
    record.begin(current, entry.currentOffset, entry.currentLength);
    for (long columnId : sortedColumnIds) {
      while (currentPosition < currentEnd
          && DerivedColumns.getId(current, currentPosition) <= columnId) {
        if (DerivedColumns.getId(current, currentPosition) != columnId) {
          record.copyColumn(current, currentPosition);
        }
        currentPosition = DerivedColumns.getNextPosition(current, currentPosition);
      }
      record.copyColumn(computed, position);
      position = DerivedColumns.getNextPosition(computed, position);
    }
    while (currentPosition < currentEnd) {
      record.copyColumn(current, currentPosition);
      currentPosition = DerivedColumns.getNextPosition(current, currentPosition);
    }
  }
}
