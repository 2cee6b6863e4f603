package dev.genlock.store.materialization;

import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.EventDefinition;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowProjector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Nulls the erased ids in the columns that hold the keys of an event's other groupings. The event
 * itself stays, because it also belongs to this grouping's entities.
 */
final class KeyColumnEraser {
  private final ErasureIndex erasures;
  private final GenerationIndex generations;
  private final RowExpander expander;

  KeyColumnEraser(ErasureIndex erasures, GenerationIndex generations, RowExpander expander) {
    this.erasures = erasures;
    this.generations = generations;
    this.expander = expander;
  }

  /**
   * Returns the row at the position of {@code row} without its erased ids, or null if it has none.
   *
   * @param hasColumns whether the result needs the source's derived columns, which may read the ids
   */
  byte @Nullable [] eraseKeyColumns(IndexedSource source, RowBlockReader row, boolean hasColumns) {
    BitSet erasedColumns = findErasedColumns(source, row);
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

  private @Nullable BitSet findErasedColumns(IndexedSource source, RowBlockReader row) {
    EventDefinition events = source.generation().definition().events();
    byte[] block = row.getBuffer();
    int offset = row.getRowOffset();
    if (events == null || erasures.isEmpty() || RowHeader.isTombstone(block, offset)) {
      return null;
    }
    RowLayout layout = source.layout();
    List<EntityDefinition> entities = source.otherEntities();
    BitSet erasedColumns = null;
    for (int index = 0; index < entities.size(); index++) {
      int column = layout.getColumnCount() - entities.size() + index;
      Erasure erasure =
          layout.isNull(block, offset, column)
              ? null
              : erasures.findErasure(
                  entities.get(index),
                  RowHeader.getEventTimeMicros(block, offset),
                  () -> Objects.requireNonNull(layout.getValue(block, offset, column)));
      if (erasure != null && ErasureIndex.isErased(erasure, block, offset, row.getRowLength())) {
        erasedColumns = erasedColumns == null ? new BitSet() : erasedColumns;
        erasedColumns.set(column);
      }
    }
    return erasedColumns;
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
