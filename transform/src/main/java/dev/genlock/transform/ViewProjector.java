package dev.genlock.transform;

import dev.genlock.core.definition.Names;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowTrailer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Builds a row of some features of a view generation from a source row and its {@link
 * DerivedColumns}, without allocation. Each feature has the bytes that {@link TransformEvaluator}
 * gives it. Immutable and thread-safe.
 *
 * <p>The steps are in one array, to save cache misses, in sections that each need one loop. See
 * {@link ProjectorCompiler} for their fields, and journal/read-time-evaluation.md.
 */
public final class ViewProjector {
  /** The bytes after a source row that a projection may read, and after its result may write. */
  public static final int PADDING = Long.BYTES;

  /** The result does not fit the output array. */
  public static final int OUTPUT_FULL = -1;

  /** The row is of another source generation, or lacks a stored column. */
  public static final int UNREADABLE_ROW = -2;

  /** The scratch array holds the stack of an expression, then the positions of stored columns. */
  private static final int POSITIONS_INDEX = ViewTransform.MAX_READ_TIME_NODE_COUNT + 1;

  // The flags of a linear form's step, which describe its source column.
  static final long INTEGER_INPUT_FLAG = 1L << 62;
  static final long WIDE_INPUT_FLAG = 1L << 63;

  /** Copies ranges of one stored row to the same offsets of an array. */
  public interface RangeLoader {
    void loadRange(int start, int end);
  }

  /** The features of an aggregate view whose inputs a projector computes from each event. */
  public record AggregateSelection(ViewTransform transform, BitSet features) {}

  private final long[] steps;
  private final @Nullable AggregateSelection aggregateSelection;
  private final char nullMovesEnd;
  private final char slotMovesEnd;
  private final char linearFormsEnd;
  private final char expressionsEnd;
  private final char columnIdsEnd;
  private final char valuesEnd;
  private final int inputRangesStart;
  private final int sourceTag;
  private final int tag;
  private final int fixedSize;

  /** The row size limit applies to the row of all features, whichever are selected. */
  private final int maxVariableBytes;

  ViewProjector(
      long[] steps,
      int[] sectionEnds,
      RowLayout source,
      RowLayout selected,
      RowLayout whole,
      @Nullable AggregateSelection aggregateSelection) {
    this.aggregateSelection = aggregateSelection;
    this.steps = steps;
    nullMovesEnd = (char) sectionEnds[0];
    slotMovesEnd = (char) sectionEnds[1];
    linearFormsEnd = (char) sectionEnds[2];
    expressionsEnd = (char) sectionEnds[3];
    columnIdsEnd = (char) sectionEnds[4];
    valuesEnd = (char) sectionEnds[5];
    inputRangesStart = sectionEnds[6];
    sourceTag = source.getTag();
    tag = selected.getTag();
    fixedSize = selected.getFixedSize();
    maxVariableBytes = RowLayout.MAX_ROW_SIZE - whole.getFixedSize();
  }

  /** Creates the array that one thread passes to {@link #project} of any projector. */
  public static long[] createScratch() {
    return new long[POSITIONS_INDEX + Names.MAX_FIELD_COUNT];
  }

  /** Unlike {@link #findAggregateSelection}, it is inlined before any aggregate has been read. */
  public boolean hasAggregates() {
    return aggregateSelection != null;
  }

  /** Returns null for a plain view. */
  public @Nullable AggregateSelection findAggregateSelection() {
    return aggregateSelection;
  }

  /** Returns the approximate memory that the projector holds. */
  public int getByteCount() {
    return Long.BYTES * steps.length;
  }

  /** Loads only the bytes of a row that {@link #project} reads, to offset 0 of {@code row}. */
  public void loadInputs(RangeLoader loader, byte[] row, int length) {
    for (int i = inputRangesStart; i < steps.length; i++) {
      loader.loadRange(getSlot(steps[i]), Math.min(getArgument(steps[i]), length));
      if (RowHeader.getTag(row, 0) != sourceTag || RowHeader.isTombstone(row, 0)) {
        return;
      }
    }
    for (int i = columnIdsEnd; i < valuesEnd; i += 2) {
      long input = steps[i + 1];
      if (input != ProjectorCompiler.STORED_INPUT
          && getSlot(steps[i]) != ProjectorCompiler.UNSELECTED_SLOT) {
        loader.loadRange(getValueStart(row, 0, input), getValueEnd(row, (int) input));
      }
    }
    if (expressionsEnd < columnIdsEnd && DerivedColumns.isPresent(row, 0)) {
      // The derived columns end with their size.
      loader.loadRange(length - Integer.BYTES, length);
      loader.loadRange(DerivedColumns.getStart(row, 0, length), length);
    }
  }

  /** Loads the steps into the CPU cache. The result is meaningless, but the caller must use it. */
  public long prefetchSteps() {
    int last = inputRangesStart - 1;
    return tag + valuesEnd + steps[last / 3] + steps[2 * last / 3] + steps[last];
  }

  /**
   * Writes the result for a valid source row to {@code output}. A tombstone gives a tombstone, and
   * a {@linkplain RowTrailer#convertToPlaceholder placeholder} the length 0 of an absent row.
   *
   * @return the result's length, {@link #OUTPUT_FULL} or {@link #UNREADABLE_ROW}
   */
  public int project(
      byte[] row, int offset, int length, byte[] output, int outputOffset, long[] scratch) {
    if (fixedSize + PADDING > output.length - outputOffset) {
      return OUTPUT_FULL;
    }
    if (RowHeader.getTag(row, offset) != sourceTag) {
      return UNREADABLE_ROW;
    }
    int tombstoneFlag = row[offset + RowHeader.FLAGS_OFFSET] & RowHeader.TOMBSTONE_FLAG;
    LittleEndian.putInt(output, outputOffset + RowHeader.TAG_OFFSET, tag);
    LittleEndian.putLong(
        output,
        outputOffset + RowHeader.EVENT_TIME_OFFSET,
        RowHeader.getEventTimeMicros(row, offset));
    output[outputOffset + RowHeader.FLAGS_OFFSET] = (byte) tombstoneFlag;
    if (tombstoneFlag != 0) {
      return RowTrailer.isPlaceholder(row, offset) ? 0 : RowHeader.GENERATION_HEADER_SIZE;
    }
    copyColumns(row, offset, output, outputOffset);
    computeLinearForms(row, offset, output, outputOffset);
    for (int i = linearFormsEnd; i < expressionsEnd; i++) {
      long step = steps[i];
      int status = PrimitiveMachine.evaluate(steps, getArgument(step), row, offset, scratch);
      putSlot(step, status, scratch[0], output, outputOffset);
    }
    if (expressionsEnd < columnIdsEnd && !findStoredColumns(row, offset, length, scratch)) {
      return UNREADABLE_ROW;
    }
    return columnIdsEnd == valuesEnd
        ? fixedSize
        : copyValues(row, offset, output, outputOffset, scratch);
  }

  /** Later moves and steps replace the bytes that a move writes outside its own columns. */
  private void copyColumns(byte[] row, int offset, byte[] output, int outputOffset) {
    long[] moves = steps;
    long nullBits = 0;
    int i = 0;
    for (; i < nullMovesEnd; i++) {
      int column = getColumn(moves[i]);
      int bitOffset = getArgument(moves[i]);
      long bits = LittleEndian.getLong(row, offset + (bitOffset >>> 3)) >>> (bitOffset & 7);
      // A shift uses only the low 6 bits of its distance.
      nullBits = (nullBits & ~(-1L << column)) | (bits & ~(-1L << getSlot(moves[i]))) << column;
      LittleEndian.putLong(
          output,
          outputOffset + RowHeader.GENERATION_HEADER_SIZE + (column >>> 6) * Long.BYTES,
          nullBits);
    }
    for (; i < slotMovesEnd; i++) {
      long move = moves[i];
      int source = offset + getSourceSlot(move);
      int length = getArgument(move);
      if (length <= Long.BYTES) {
        LittleEndian.putLong(
            output, outputOffset + getSlot(move), LittleEndian.getLong(row, source));
      } else {
        System.arraycopy(row, source, output, outputOffset + getSlot(move), length);
      }
    }
  }

  /**
   * The null moves have already copied each form's null bit from its column. Masks select between
   * the two widths, because a branch on them would be mispredicted in most rows.
   */
  private void computeLinearForms(byte[] row, int offset, byte[] output, int outputOffset) {
    long[] forms = steps;
    for (int i = slotMovesEnd; i < linearFormsEnd; i += ProjectorCompiler.LINEAR_FORM_LENGTH) {
      long step = forms[i];
      long bits = LittleEndian.getLong(row, offset + (getArgument(step) & 0xFFFF));
      double value;
      if ((step & INTEGER_INPUT_FLAG) == 0) {
        long widened = Double.doubleToRawLongBits(Float.intBitsToFloat((int) bits));
        long wideMask = (step & WIDE_INPUT_FLAG) >> (Long.SIZE - 1);
        value = Double.longBitsToDouble(selectBits(wideMask, bits, widened));
      } else {
        value = (double) ((step & WIDE_INPUT_FLAG) != 0 ? bits : (int) bits);
      }
      double result =
          value * Double.longBitsToDouble(forms[i + 1]) / Double.longBitsToDouble(forms[i + 2])
              + Double.longBitsToDouble(forms[i + 3]);
      int nullBit = PrimitiveMachine.getNullBit(row, offset, (int) (step >>> 48) & 0x3FFF);
      if (Math.abs(result) <= Float.MAX_VALUE) {
        int width = getWidth(step);
        long narrow = Float.floatToRawIntBits((float) result);
        long slot =
            selectBits(-(width >>> 3), Double.doubleToRawLongBits(result), narrow) & (nullBit - 1);
        int index = outputOffset + getSlot(step);
        LittleEndian.putInt(output, index, (int) slot);
        LittleEndian.putInt(
            output,
            index + width - Integer.BYTES,
            (int) (slot >>> (Byte.SIZE * (width - Integer.BYTES))));
      } else {
        putLargeResult(step, nullBit, result, output, outputOffset);
      }
    }
  }

  /** Writes a linear form's result that is NaN or may overflow a float32. */
  private static void putLargeResult(
      long step, int status, double result, byte[] output, int outputOffset) {
    if (getWidth(step) == Long.BYTES) {
      putSlot(step, status, Double.doubleToLongBits(result), output, outputOffset);
    } else if (status == PrimitiveMachine.STATUS_PRESENT
        && Float.isInfinite((float) result)
        && Double.isFinite(result)) {
      putSlot(step, PrimitiveMachine.STATUS_ERROR, 0, output, outputOffset);
    } else {
      putSlot(step, status, Float.floatToIntBits((float) result), output, outputOffset);
    }
  }

  private static long selectBits(long mask, long bitsIfSet, long bitsIfClear) {
    return bitsIfClear ^ ((bitsIfSet ^ bitsIfClear) & mask);
  }

  private boolean findStoredColumns(byte[] row, int offset, int length, long[] scratch) {
    int position = DerivedColumns.getStart(row, offset, length);
    int end = DerivedColumns.getEnd(offset, length);
    for (int i = expressionsEnd; i < columnIdsEnd && position >= 0; i++) {
      position = DerivedColumns.findColumnFrom(row, position, end, steps[i]);
      scratch[POSITIONS_INDEX + i - expressionsEnd] = position;
    }
    return position >= 0;
  }

  /** Copies the variable-length columns and the stored ones, in the order of the features. */
  private int copyValues(byte[] row, int offset, byte[] output, int outputOffset, long[] scratch) {
    int end = fixedSize;
    int remainingBytes = maxVariableBytes;
    for (int i = columnIdsEnd; i < valuesEnd; i += 2) {
      long step = steps[i];
      long input = steps[i + 1];
      int status;
      int start;
      int length;
      if (input == ProjectorCompiler.STORED_INPUT) {
        int position = (int) scratch[POSITIONS_INDEX + getArgument(step)];
        FeatureStatus storedStatus = DerivedColumns.getStatus(row, position);
        status =
            storedStatus == FeatureStatus.PRESENT
                ? PrimitiveMachine.STATUS_PRESENT
                : storedStatus == FeatureStatus.NULL
                    ? PrimitiveMachine.STATUS_NULL
                    : PrimitiveMachine.STATUS_ERROR;
        start = DerivedColumns.getValueOffset(row, position);
        length = DerivedColumns.getValueLength(row, position);
      } else {
        status = PrimitiveMachine.getNullBit(row, offset, getArgument(step));
        start = offset + getValueStart(row, offset, input);
        length = offset + getValueEnd(row, offset + (int) input) - start;
      }
      if (getWidth(step) != 0) {
        putSlot(step, status, LittleEndian.getLong(row, start), output, outputOffset);
        continue;
      }
      if (length > remainingBytes) {
        status = PrimitiveMachine.STATUS_ERROR;
        length = 0;
      }
      remainingBytes -= length;
      if (getSlot(step) == ProjectorCompiler.UNSELECTED_SLOT) {
        continue;
      }
      if (end + length > output.length - outputOffset) {
        return OUTPUT_FULL;
      }
      System.arraycopy(row, start, output, outputOffset + end, length);
      end += length;
      putNullBit(step, status, output, outputOffset);
      LittleEndian.putInt(
          output, outputOffset + getSlot(step), end | (int) getErrorMarker(status, Integer.BYTES));
    }
    return end;
  }

  /**
   * Returns the offset of a variable-length column's slot and, in the high half, that of the
   * previous such slot or else the complement of the fixed size.
   */
  static long encodeValuePosition(RowLayout layout, int column) {
    int previousSlot = layout.getPreviousVariableSlot(column);
    return (long) (previousSlot < 0 ? ~layout.getFixedSize() : previousSlot) << Integer.SIZE
        | layout.getSlotOffset(column);
  }

  static int getValueStart(byte[] row, int offset, long input) {
    int previousSlot = (int) (input >> Integer.SIZE);
    return previousSlot < 0 ? ~previousSlot : getValueEnd(row, offset + previousSlot);
  }

  static int getValueEnd(byte[] row, int slotIndex) {
    return LittleEndian.getInt(row, slotIndex) & RowLayout.END_OFFSET_MASK;
  }

  private static void putSlot(long step, int status, long value, byte[] output, int outputOffset) {
    int width = getWidth(step);
    long bits = status == PrimitiveMachine.STATUS_PRESENT ? value : getErrorMarker(status, width);
    int index = outputOffset + getSlot(step);
    if (width == Integer.BYTES) {
      LittleEndian.putInt(output, index, (int) bits);
    } else if (width == Long.BYTES) {
      LittleEndian.putLong(output, index, bits);
    } else {
      output[index] = (byte) bits;
    }
    putNullBit(step, status, output, outputOffset);
  }

  private static long getErrorMarker(int status, int slotWidth) {
    return status == PrimitiveMachine.STATUS_ERROR
        ? (long) RowLayout.ERROR_MARKER << (Byte.SIZE * (slotWidth - 1))
        : 0;
  }

  private static void putNullBit(long step, int status, byte[] output, int outputOffset) {
    int column = getColumn(step);
    int index = outputOffset + RowHeader.GENERATION_HEADER_SIZE + (column >>> 3);
    output[index] =
        (byte) ((output[index] & ~(1 << (column & 7))) | Integer.signum(status) << (column & 7));
  }

  /** A step has a slot offset, a column and a width in the result, and an argument. */
  static long encodeStep(int slot, int column, int width, int argument) {
    return slot | (long) column << 16 | (long) width << 28 | (long) argument << Integer.SIZE;
  }

  /** A slot move has the offset of its source where other steps have a column and a width. */
  static long encodeSlotMove(int slot, int sourceSlot, int length) {
    return slot | (long) sourceSlot << 16 | (long) length << Integer.SIZE;
  }

  private static int getSourceSlot(long move) {
    return (int) move >>> 16;
  }

  private static int getSlot(long step) {
    return (int) step & 0xFFFF;
  }

  private static int getColumn(long step) {
    return (int) step >>> 16 & 0xFFF;
  }

  private static int getWidth(long step) {
    return (int) step >>> 28;
  }

  private static int getArgument(long step) {
    return (int) (step >>> Integer.SIZE);
  }
}
