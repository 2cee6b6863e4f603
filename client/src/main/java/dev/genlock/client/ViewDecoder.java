package dev.genlock.client;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.Staleness;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the rows of one served generation and copies its selected numbers out. Immutable. */
final class ViewDecoder {
  private static final int FLOAT32 = 0;
  private static final int FLOAT64 = 1;
  private static final int INT64 = 2;
  private static final int INT32 = 3;
  private static final int BOOL = 4;
  private static final int NOT_NUMERIC = 5;
  private static final int STEP_SIZE = 4;

  final GenerationName name;
  final RowLayout layout;
  final long maxStalenessMicros;
  final int groupIndex;
  final int indexInGroup;

  private final int tag;
  private final int fixedSize;

  /**
   * For each selected feature: its index in the vector, column, slot offset and kind. They are in
   * one array to save cache misses, and sorted by kind to make the branch on it predictable.
   */
  private final int[] steps;

  ViewDecoder(
      GenerationName name,
      ViewDefinition definition,
      int groupIndex,
      int indexInGroup,
      List<Integer> featureIndexes,
      int[] featureColumns) {
    this.name = name;
    this.groupIndex = groupIndex;
    this.indexInGroup = indexInGroup;
    layout = RowLayout.of(definition);
    maxStalenessMicros = Staleness.getMaxStalenessMicros(definition);
    tag = layout.getTag();
    fixedSize = layout.getFixedSize();
    steps = new int[featureIndexes.size() * STEP_SIZE];
    int position = 0;
    for (int kind = FLOAT32; kind <= NOT_NUMERIC; kind++) {
      for (int featureIndex : featureIndexes) {
        int column = featureColumns[featureIndex];
        if (getKind(layout.getType(column)) == kind) {
          steps[position++] = featureIndex;
          steps[position++] = column;
          steps[position++] = layout.getSlotOffset(column);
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

  static boolean isNumeric(ValueType type) {
    return getKind(type) != NOT_NUMERIC;
  }

  /** Returns whether the bytes carry this generation's tag and are long enough to decode. */
  boolean isValidRow(byte[] reply, int offset, int length) {
    return length >= RowHeader.GENERATION_HEADER_SIZE
        && RowHeader.getTag(reply, offset) == tag
        && (length >= fixedSize || RowHeader.isTombstone(reply, offset));
  }

  double getNumber(byte[] reply, int rowOffset, int column) {
    return readNumber(
        getKind(layout.getType(column)), reply, rowOffset + layout.getSlotOffset(column));
  }

  private static double readNumber(int kind, byte[] reply, int offset) {
    if (kind == FLOAT32) {
      return LittleEndian.getFloat(reply, offset);
    }
    return switch (kind) {
      case FLOAT64 -> LittleEndian.getDouble(reply, offset);
      case INT64 -> (double) LittleEndian.getLong(reply, offset);
      case INT32 -> LittleEndian.getInt(reply, offset);
      case BOOL -> reply[offset];
      default -> Double.NaN;
    };
  }

  /**
   * Writes the selected features of a fresh row to whichever of {@code doubles} and {@code floats}
   * is not null. The caller has filled the outputs with NaN and false.
   */
  void copyNumbers(
      byte[] reply,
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
      if ((reply[bitmapOffset + (column >>> 3)] & (1 << (column & 7))) == 0) {
        double value = readNumber(kind, reply, rowOffset + steps[i + 2]);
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
