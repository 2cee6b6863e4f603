package dev.genlock.core.row;

import dev.genlock.core.definition.ValueType;
import org.jspecify.annotations.Nullable;

/**
 * Copies selected numbers and bools of generation rows into primitive arrays. Immutable.
 *
 * <p>Masks select a feature's type and apply its null bit, because branches on them would be
 * mispredicted several times in each row. See journal/client-read-cost.md.
 */
public final class NumberDecoder {
  private static final long NAN_BITS = Double.doubleToRawLongBits(Double.NaN);

  // The fields of a step. Its low 6 bits are those by which the slot is narrower than a long.
  private static final int OUTPUT_INDEX_SHIFT = 6;
  private static final int NULL_BIT_SHIFT = 24;
  private static final int WORD_OFFSET_SHIFT = 42;
  private static final int FIELD_MASK = (1 << 18) - 1;
  private static final int NOT_NUMERIC_SHIFT = 62;
  private static final long INTEGER_FLAG = 1L << 63;

  private final RowLayout layout;

  /** One for each selected feature, those of type float32 first. */
  private final long[] steps;

  private final int float32Count;

  /** Selects each of {@code columns}, to be written at the corresponding output index. */
  public NumberDecoder(RowLayout layout, int[] columns, int[] outputIndexes) {
    this.layout = layout;
    steps = new long[columns.length];
    int start = 0;
    int end = columns.length;
    for (int i = 0; i < columns.length; i++) {
      int index = layout.getType(columns[i]) == ValueType.FLOAT32 ? start++ : --end;
      steps[index] = encodeStep(columns[i], outputIndexes[i]);
    }
    float32Count = start;
  }

  private long encodeStep(int column, int outputIndex) {
    ValueType type = layout.getType(column);
    int slotEnd = layout.getSlotOffset(column + 1);
    int slotWidth = slotEnd - layout.getSlotOffset(column);
    // The word that ends with the slot lies within the row, which starts with a longer header.
    return (Long.SIZE - Byte.SIZE * slotWidth)
        | (long) outputIndex << OUTPUT_INDEX_SHIFT
        | (long) layout.getNullBitOffset(column) << NULL_BIT_SHIFT
        | (long) (slotEnd - Long.BYTES) << WORD_OFFSET_SHIFT
        | (isNumeric(type) ? 0 : 1L << NOT_NUMERIC_SHIFT)
        | (type == ValueType.FLOAT64 ? 0 : INTEGER_FLAG);
  }

  public static boolean isNumeric(ValueType type) {
    return switch (type) {
      case FLOAT32, FLOAT64, INT64, INT32, BOOL -> true;
      default -> false;
    };
  }

  /** {@code column} must be numeric, and not null in the row. */
  public double getNumber(byte[] row, int rowOffset, int column) {
    long step = encodeStep(column, 0);
    return Double.longBitsToDouble(
        layout.getType(column) == ValueType.FLOAT32
            ? readFloat32(step, row, rowOffset)
            : readOtherNumber(step, row, rowOffset));
  }

  /** Returns the bits of the value as a double. */
  private static long readFloat32(long step, byte[] row, int rowOffset) {
    int offset = rowOffset + getField(step, WORD_OFFSET_SHIFT) + Integer.BYTES;
    return Double.doubleToRawLongBits(LittleEndian.getFloat(row, offset));
  }

  /** Returns the bits of the value as a double. */
  private static long readOtherNumber(long step, byte[] row, int rowOffset) {
    // A shift uses only the low 6 bits of its distance.
    long slot = LittleEndian.getLong(row, rowOffset + getField(step, WORD_OFFSET_SHIFT)) >> step;
    return selectBits(step >> (Long.SIZE - 1), Double.doubleToRawLongBits((double) slot), slot);
  }

  /**
   * Starts a vector of a batch as a copy of its predecessor, so that shared rows are decoded once.
   */
  public static void copyPreviousVector(
      int vectorIndex,
      int featureCount,
      double @Nullable [] doubles,
      float @Nullable [] floats,
      boolean[] valid) {
    int offset = vectorIndex * featureCount;
    if (doubles != null) {
      System.arraycopy(doubles, offset - featureCount, doubles, offset, featureCount);
    } else if (floats != null) {
      System.arraycopy(floats, offset - featureCount, floats, offset, featureCount);
    }
    System.arraycopy(valid, offset - featureCount, valid, offset, featureCount);
  }

  /** Sets the selected features to NaN and false. */
  public void clearNumbers(
      double @Nullable [] doubles, float @Nullable [] floats, boolean[] valid, int outputOffset) {
    for (long step : steps) {
      setOutput(step, 0, 1, doubles, floats, valid, outputOffset);
    }
  }

  /**
   * Writes the selected features of a fresh row to whichever of {@code doubles} and {@code floats}
   * is not null. One that is null or not numeric becomes NaN and false.
   */
  public void copyNumbers(
      byte[] row,
      int rowOffset,
      double @Nullable [] doubles,
      float @Nullable [] floats,
      boolean[] valid,
      int outputOffset) {
    long[] plan = steps;
    int i = 0;
    for (int end = float32Count; i < end; i++) {
      long step = plan[i];
      long bits = readFloat32(step, row, rowOffset);
      setOutput(step, bits, getNullBit(step, row, rowOffset), doubles, floats, valid, outputOffset);
    }
    for (; i < plan.length; i++) {
      long step = plan[i];
      long bits = readOtherNumber(step, row, rowOffset);
      int missingBit = getNullBit(step, row, rowOffset) | ((int) (step >>> NOT_NUMERIC_SHIFT) & 1);
      setOutput(step, bits, missingBit, doubles, floats, valid, outputOffset);
    }
  }

  private static int getNullBit(long step, byte[] row, int rowOffset) {
    int bitOffset = getField(step, NULL_BIT_SHIFT);
    return row[rowOffset + (bitOffset >>> 3)] >>> (bitOffset & 7) & 1;
  }

  /** Writes the double with {@code bits} if {@code missingBit} is 0, and NaN if it is 1. */
  private static void setOutput(
      long step,
      long bits,
      int missingBit,
      double @Nullable [] doubles,
      float @Nullable [] floats,
      boolean[] valid,
      int outputOffset) {
    int outputIndex = outputOffset + getField(step, OUTPUT_INDEX_SHIFT);
    double value = Double.longBitsToDouble(selectBits(-missingBit, NAN_BITS, bits));
    valid[outputIndex] = missingBit == 0;
    if (doubles != null) {
      doubles[outputIndex] = value;
    } else if (floats != null) {
      floats[outputIndex] = (float) value;
    }
  }

  private static int getField(long step, int shift) {
    return (int) (step >>> shift) & FIELD_MASK;
  }

  private static long selectBits(long mask, long bitsIfSet, long bitsIfClear) {
    return bitsIfClear ^ ((bitsIfSet ^ bitsIfClear) & mask);
  }
}
