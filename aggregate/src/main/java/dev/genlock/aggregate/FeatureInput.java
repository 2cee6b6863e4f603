package dev.genlock.aggregate;

import static dev.genlock.transform.AggregateInputs.NONE;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowLayout;

/**
 * Reads the expression and the filter of one feature from rows of one layout. It copies the offsets
 * that it needs, so that its loops follow no references. Immutable.
 */
final class FeatureInput {
  private final RowLayout layout;

  /** Columns of {@link #layout}, or {@code NONE}. */
  private final int expressionColumn;

  private final int filterColumn;

  private final int expressionSlot;
  private final int expressionNullBit;
  private final int filterSlot;
  private final int filterNullBit;

  /** The size of the expression's value, or 0 if that varies or there is no expression. */
  private final int width;

  private final boolean isFloat;

  /** What is added to a float. 0.0 turns -0.0 into 0.0, and -0.0 changes nothing. */
  private final double zero;

  FeatureInput(RowLayout layout, int expressionColumn, int filterColumn, boolean hasOneZero) {
    this.layout = layout;
    this.expressionColumn = expressionColumn;
    this.filterColumn = filterColumn;
    ValueType type = expressionColumn == NONE ? null : layout.getType(expressionColumn);
    expressionSlot = type == null ? 0 : layout.getSlotOffset(expressionColumn);
    expressionNullBit = layout.getNullBitOffset(expressionColumn);
    filterSlot = filterColumn == NONE ? 0 : layout.getSlotOffset(filterColumn);
    filterNullBit = layout.getNullBitOffset(filterColumn);
    width = type == null ? 0 : type.getFixedWidth();
    isFloat = type == ValueType.FLOAT32 || type == ValueType.FLOAT64;
    zero = hasOneZero ? 0.0 : -0.0;
  }

  /** Gives {@code event} the input in the row at {@code offset}, but not its identity. */
  Event fillEvent(byte[] row, int offset, Event event) {
    if (!isPresent(row, offset)) {
      return hasFailed(row, offset) ? event.setFailed() : event.setSkipped();
    } else if (isFloat) {
      return event.setDouble(readDouble(row, offset));
    } else if (width > 0 || expressionColumn == NONE) {
      return event.setLong(readLong(row, offset));
    }
    return event.setBytes(
        row,
        layout.getVariableOffset(row, offset, expressionColumn),
        layout.getVariableLength(row, offset, expressionColumn));
  }

  /** Fills the column of {@code batch} from its rows in the range of indexes. */
  void fillColumn(InputBatch batch, int start, int end) {
    if (expressionColumn == NONE && filterColumn == NONE) {
      batch.inputCount = end - start;
      batch.maxMagnitude = 0;
      return;
    }
    byte[] rows = batch.rows;
    int[] offsets = batch.rowOffsets;
    long[] codes = batch.codes;
    int count = 0;
    long minCode = Long.MAX_VALUE;
    long maxCode = Long.MIN_VALUE;
    for (int index = start; index < end; index++) {
      int offset = offsets[index];
      if (isPresent(rows, offset)) {
        long code = isFloat ? Value.encodeDouble(readDouble(rows, offset)) : readLong(rows, offset);
        codes[count++] = code;
        minCode = Math.min(minCode, code);
        maxCode = Math.max(maxCode, code);
      } else if (hasFailed(rows, offset)) {
        batch.maxMagnitude = Double.NaN;
        return;
      }
    }
    batch.inputCount = count;
    batch.minCode = minCode;
    batch.maxCode = maxCode;
    batch.maxMagnitude = count == 0 ? 0 : Math.max(getMagnitude(minCode), getMagnitude(maxCode));
  }

  private double getMagnitude(long code) {
    return Math.abs(isFloat ? Value.decodeDouble(code) : (double) code);
  }

  private boolean isPresent(byte[] row, int offset) {
    return passesFilter(row, offset)
        && (expressionColumn == NONE || !isNull(row, offset, expressionNullBit));
  }

  private boolean passesFilter(byte[] row, int offset) {
    return filterColumn == NONE
        || (row[offset + filterSlot] != 0 && !isNull(row, offset, filterNullBit));
  }

  /** Returns whether an error is why the row's input is not present. */
  private boolean hasFailed(byte[] row, int offset) {
    return passesFilter(row, offset)
        ? layout.isError(row, offset, expressionColumn)
        : isNull(row, offset, filterNullBit) && layout.isError(row, offset, filterColumn);
  }

  private static boolean isNull(byte[] row, int offset, int nullBit) {
    return (row[offset + (nullBit >>> 3)] & (1 << (nullBit & 7))) != 0;
  }

  private double readDouble(byte[] row, int offset) {
    return zero
        + (width == Double.BYTES
            ? LittleEndian.getDouble(row, offset + expressionSlot)
            : LittleEndian.getFloat(row, offset + expressionSlot));
  }

  private long readLong(byte[] row, int offset) {
    return switch (width) {
      case Long.BYTES -> LittleEndian.getLong(row, offset + expressionSlot);
      case Integer.BYTES -> LittleEndian.getInt(row, offset + expressionSlot);
      case Byte.BYTES -> row[offset + expressionSlot] != 0 ? 1 : 0;
      default -> 0;
    };
  }
}
