package dev.genlock.core.row;

import dev.genlock.core.definition.ValueType;
import org.jspecify.annotations.Nullable;

/** Copies selected numbers and bools of generation rows into primitive arrays. Immutable. */
public final class NumberDecoder {
  private static final int FLOAT32 = 0;
  private static final int FLOAT64 = 1;
  private static final int INT64 = 2;
  private static final int INT32 = 3;
  private static final int BOOL = 4;
  private static final int NOT_NUMERIC = 5;
  private static final int KIND_COUNT = 6;

  private final RowLayout layout;

  /**
   * The end of each kind's steps, and then the steps, sorted by kind. A step is a feature's slot
   * offset and its index in the vector. They are in one array to save cache misses.
   */
  private final long[] steps;

  /** The column of each step. */
  private final int[] stepColumns;

  private final int bitmapSize;

  /** Selects each of {@code columns}, to be written at the corresponding output index. */
  public NumberDecoder(RowLayout layout, int[] columns, int[] outputIndexes) {
    this.layout = layout;
    bitmapSize = layout.getSlotOffset(0) - layout.getHeaderSize();
    steps = new long[KIND_COUNT + columns.length];
    stepColumns = new int[columns.length];
    int position = KIND_COUNT;
    for (int kind = 0; kind < KIND_COUNT; kind++) {
      for (int i = 0; i < columns.length; i++) {
        if (getKind(layout.getType(columns[i])) == kind) {
          stepColumns[position - KIND_COUNT] = columns[i];
          steps[position++] =
              (long) layout.getSlotOffset(columns[i]) << Integer.SIZE | outputIndexes[i];
        }
      }
      steps[kind] = position;
    }
  }

  private static int getKind(ValueType type) {
    return switch (type) {
      case FLOAT32 -> FLOAT32;
      case FLOAT64 -> FLOAT64;
      case INT64 -> INT64;
      case INT32 -> INT32;
      case BOOL -> BOOL;
      default -> NOT_NUMERIC;
    };
  }

  public static boolean isNumeric(ValueType type) {
    return getKind(type) != NOT_NUMERIC;
  }

  public double getNumber(byte[] row, int rowOffset, int column) {
    return readNumber(
        getKind(layout.getType(column)), row, rowOffset + layout.getSlotOffset(column));
  }

  private static double readNumber(int kind, byte[] row, int offset) {
    return switch (kind) {
      case FLOAT32 -> LittleEndian.getFloat(row, offset);
      case FLOAT64 -> LittleEndian.getDouble(row, offset);
      case INT64 -> (double) LittleEndian.getLong(row, offset);
      case INT32 -> LittleEndian.getInt(row, offset);
      case BOOL -> row[offset];
      default -> Double.NaN;
    };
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
    for (int i = KIND_COUNT; i < steps.length; i++) {
      setOutput(steps[i], Double.NaN, false, doubles, floats, valid, outputOffset);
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
    int i = KIND_COUNT;
    for (int end = (int) plan[FLOAT32]; i < end; i++) {
      float value = LittleEndian.getFloat(row, rowOffset + (int) (plan[i] >>> Integer.SIZE));
      setOutput(plan[i], value, true, doubles, floats, valid, outputOffset);
    }
    for (int kind = FLOAT64; i < plan.length; i++) {
      while (i == plan[kind]) {
        kind++;
      }
      double value = readNumber(kind, row, rowOffset + (int) (plan[i] >>> Integer.SIZE));
      setOutput(plan[i], value, kind != NOT_NUMERIC, doubles, floats, valid, outputOffset);
    }
    int bitmapOffset = rowOffset + RowHeader.GENERATION_HEADER_SIZE;
    if (hasNull(row, bitmapOffset)) {
      int[] columns = stepColumns;
      for (int step = 0; step < columns.length; step++) {
        if ((row[bitmapOffset + (columns[step] >>> 3)] & (1 << (columns[step] & 7))) != 0) {
          setOutput(
              plan[KIND_COUNT + step], Double.NaN, false, doubles, floats, valid, outputOffset);
        }
      }
    }
  }

  private boolean hasNull(byte[] row, int bitmapOffset) {
    for (int i = 0; i < bitmapSize; i++) {
      if (row[bitmapOffset + i] != 0) {
        return true;
      }
    }
    return false;
  }

  private static void setOutput(
      long step,
      double value,
      boolean isValid,
      double @Nullable [] doubles,
      float @Nullable [] floats,
      boolean[] valid,
      int outputOffset) {
    int outputIndex = outputOffset + (int) step;
    valid[outputIndex] = isValid;
    if (doubles != null) {
      doubles[outputIndex] = value;
    } else if (floats != null) {
      floats[outputIndex] = (float) value;
    }
  }
}
