package dev.genlock.core.row;

import dev.genlock.core.definition.ValueType;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Copies selected numbers and bools of generation rows into primitive arrays. Immutable. */
public final class NumberDecoder {
  private static final int FLOAT32 = 0;
  private static final int FLOAT64 = 1;
  private static final int INT64 = 2;
  private static final int INT32 = 3;
  private static final int BOOL = 4;
  private static final int NOT_NUMERIC = 5;
  private static final int STEP_SIZE = 4;

  private final RowLayout layout;

  /**
   * For each selected feature: its index in the vector, column, slot offset and kind. They are in
   * one array to save cache misses, and sorted by kind to make the branch on it predictable.
   */
  private final int[] steps;

  /** Selects each of {@code columns}, to be written at the corresponding output index. */
  public NumberDecoder(RowLayout layout, int[] columns, int[] outputIndexes) {
    this.layout = layout;
    steps = new int[columns.length * STEP_SIZE];
    int position = 0;
    for (int kind = FLOAT32; kind <= NOT_NUMERIC; kind++) {
      for (int i = 0; i < columns.length; i++) {
        if (getKind(layout.getType(columns[i])) == kind) {
          steps[position++] = outputIndexes[i];
          steps[position++] = columns[i];
          steps[position++] = layout.getSlotOffset(columns[i]);
          steps[position++] = kind;
        }
      }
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
    if (kind == FLOAT32) {
      return LittleEndian.getFloat(row, offset);
    }
    return switch (kind) {
      case FLOAT64 -> LittleEndian.getDouble(row, offset);
      case INT64 -> (double) LittleEndian.getLong(row, offset);
      case INT32 -> LittleEndian.getInt(row, offset);
      case BOOL -> row[offset];
      default -> Double.NaN;
    };
  }

  /**
   * Prepares the outputs of one vector of a batch: those of the first become NaN and false, and
   * each later one starts as a copy of its predecessor, so that rows they share are decoded once.
   */
  public static void initializeVector(
      int vectorIndex,
      int featureCount,
      double @Nullable [] doubles,
      float @Nullable [] floats,
      boolean[] valid) {
    if (vectorIndex > 0) {
      int offset = vectorIndex * featureCount;
      Object values = doubles != null ? doubles : Objects.requireNonNull(floats);
      System.arraycopy(values, offset - featureCount, values, offset, featureCount);
      System.arraycopy(valid, offset - featureCount, valid, offset, featureCount);
      return;
    }
    Arrays.fill(valid, 0, featureCount, false);
    if (doubles != null) {
      Arrays.fill(doubles, 0, featureCount, Double.NaN);
    } else if (floats != null) {
      Arrays.fill(floats, 0, featureCount, Float.NaN);
    }
  }

  /** Sets the selected features to NaN and false. */
  public void clearNumbers(
      double @Nullable [] doubles, float @Nullable [] floats, boolean[] valid, int outputOffset) {
    for (int i = 0; i < steps.length; i += STEP_SIZE) {
      int outputIndex = outputOffset + steps[i];
      valid[outputIndex] = false;
      if (doubles != null) {
        doubles[outputIndex] = Double.NaN;
      } else if (floats != null) {
        floats[outputIndex] = Float.NaN;
      }
    }
  }

  /**
   * Writes the selected features of a fresh row to whichever of {@code doubles} and {@code floats}
   * is not null. The caller has filled the outputs with NaN and false.
   */
  public void copyNumbers(
      byte[] row,
      int rowOffset,
      double @Nullable [] doubles,
      float @Nullable [] floats,
      boolean[] valid,
      int outputOffset) {
    int bitmapOffset = rowOffset + RowHeader.GENERATION_HEADER_SIZE;
    for (int i = 0; i < steps.length; i += STEP_SIZE) {
      int column = steps[i + 1];
      int kind = steps[i + 3];
      if (kind == NOT_NUMERIC) {
        return;
      }
      if ((row[bitmapOffset + (column >>> 3)] & (1 << (column & 7))) == 0) {
        double value = readNumber(kind, row, rowOffset + steps[i + 2]);
        int outputIndex = outputOffset + steps[i];
        valid[outputIndex] = true;
        if (doubles != null) {
          doubles[outputIndex] = value;
        } else if (floats != null) {
          floats[outputIndex] = (float) value;
        }
      }
    }
  }
}
