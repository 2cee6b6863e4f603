package dev.genlock.store.materialization.row;

import dev.genlock.core.image.ErasureIndex;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowProjector;
import dev.genlock.store.materialization.generation.GenerationIndex;
import dev.genlock.store.materialization.generation.IndexedSource;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Nulls the erased ids in the columns that hold the keys of an event's other groupings. The event
 * itself stays, because it also belongs to this grouping's entities.
 */
public final class KeyColumnEraser {
  private final ErasureIndex erasures;
  private final GenerationIndex generations;
  private final RowExpander expander;

  public KeyColumnEraser(ErasureIndex erasures, GenerationIndex generations, RowExpander expander) {
    this.erasures = erasures;
    this.generations = generations;
    this.expander = expander;
  }

  /**
   * Returns the row at the position of {@code row} without its erased ids, or null if it has none.
   *
   * @param hasColumns whether the result needs the source's derived columns, which may read the ids
   */
  public byte @Nullable [] eraseKeyColumns(
      IndexedSource source, RowBlockReader row, boolean hasColumns) {
    BitSet erasedColumns = erasures.findErasedColumns(source.otherEntities(), source.layout(), row);
    if (erasedColumns == null) {
      return null;
    }
    byte[] erased =
        RowProjector.clearColumns(
            source.layout(),
            row.getBuffer(),
            row.getRowOffset(),
            row.getRowLength(),
            erasedColumns);
    return hasColumns ? computeColumns(source, row, erased) : erased;
  }

  private byte[] computeColumns(IndexedSource source, RowBlockReader key, byte[] row) {
    RowBlockWriter input = new RowBlockWriter();
    input.append(source.getId(), key, row, 0, row.length);
    RowBlockWriter output = new RowBlockWriter();
    expander.expandRows(
        input.toByteArray(),
        0,
        generations::findPlanWithoutProjections,
        new WorkBudget(0, 0),
        output);
    RowBlockReader record = output.createReader();
    record.next();
    return Arrays.copyOfRange(record.getBuffer(), record.getRowOffset(), record.getEndOffset());
  }
}
