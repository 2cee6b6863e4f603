package dev.genlock.store.materialization.row;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.materialization.generation.TransformPlan;
import dev.genlock.store.state.ShardState;

/**
 * Expands rows that are stored already, with the derived columns of their stored records. The
 * repetition of a write that timed out thus does not evaluate its costly expressions again. The
 * output equals that of {@link RowExpander}, and must be merged like it: other data versions may
 * lack the rows.
 */
public final class SavedRowExpander {
  private final RowExpander expander;
  private final RowMerger merger;
  private final EntryBuilder entry;

  // The records of one row, without and with their derived columns.
  private RowBlockWriter projections = new RowBlockWriter();
  private RowBlockWriter records = new RowBlockWriter();

  public SavedRowExpander(RowExpander expander, RowMerger merger, EntryBuilder entry) {
    this.expander = expander;
    this.merger = merger;
    this.entry = entry;
  }

  /** Returns whether {@link #expandRows} would expand at least one row. */
  public boolean canExpand(ShardState state, Write write) {
    RowBlockReader row = write.readRemainingRows();
    return write.kind != Write.Kind.BACKFILL && row.next() && tryLoadRecords(state, write, row);
  }

  /**
   * Expands the leading stored rows of {@code write}, until {@code budget} is spent.
   *
   * @return the offset of the first row that was not expanded
   */
  public int expandRows(ShardState state, Write write, WorkBudget budget, RowBlockWriter output) {
    int offset = write.offset;
    RowBlockReader row = write.readRemainingRows();
    while (row.next() && tryLoadRecords(state, write, row)) {
      for (RowBlockReader record = records.createReader(); record.next(); ) {
        output.append(record.getTableId(), record);
      }
      budget.spend(row.getEndOffset() - offset, records.size());
      offset = row.getEndOffset();
      if (budget.isExhausted()) {
        break;
      }
    }
    return offset;
  }

  /** Fills {@link #records}, unless a generation lacks the row or one of its derived columns. */
  private boolean tryLoadRecords(ShardState state, Write write, RowBlockReader row) {
    TransformPlan plan = write.plans.apply(row.getTableId());
    if (plan == null) {
      return false;
    }
    projections = EntryBuilder.clearBlock(projections);
    records = EntryBuilder.clearBlock(records);
    expander.projectRow(row, plan, projections);
    RowBlockReader projection = projections.createReader();
    for (TransformPlan.Target target : plan.targets()) {
      projection.next();
      if (!merger.findEqualRow(state, write, projection)
          || !target.isComputedIn(entry.currentRow, entry.currentOffset, entry.currentLength)) {
        return false;
      }
      expander.appendRecord(
          projection.getTableId(),
          target,
          row,
          entry.currentRow,
          entry.currentOffset,
          entry.currentLength,
          records);
      if (records.size() > RowExpander.MAX_EXPANDED_ROW_BYTES) {
        return false;
      }
    }
    return true;
  }
}
