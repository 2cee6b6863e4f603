package dev.genlock.client.read;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.NumberDecoder;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import java.util.BitSet;
import java.util.List;

/** Checks the rows of one served generation and copies its selected numbers out. Immutable. */
public final class ViewDecoder {
  public final GenerationName name;
  public final RowLayout layout;
  public final NumberDecoder numbers;
  final long maxStalenessMicros;
  public final int groupIndex;
  public final int indexInGroup;

  /** The features that replies hold, as a request names them. */
  final long[] featureMask;

  private final int tag;
  private final int fixedSize;
  private final int lastVariableSlot;

  ViewDecoder(
      GenerationName name,
      long maxStalenessMicros,
      RowLayout generationLayout,
      BitSet selectedColumns,
      int groupIndex,
      int indexInGroup,
      List<Integer> featureIndexes,
      int[] featureColumns) {
    this.name = name;
    this.groupIndex = groupIndex;
    this.indexInGroup = indexInGroup;
    layout = generationLayout.selectColumns(selectedColumns);
    featureMask =
        layout.getColumnCount() == generationLayout.getColumnCount()
            ? new long[0]
            : selectedColumns.toLongArray();
    this.maxStalenessMicros = maxStalenessMicros;
    tag = layout.getTag();
    fixedSize = layout.getFixedSize();
    lastVariableSlot = layout.getLastVariableSlot();
    numbers =
        new NumberDecoder(
            layout,
            featureIndexes.stream().mapToInt(index -> featureColumns[index]).toArray(),
            featureIndexes.stream().mapToInt(Integer::intValue).toArray());
  }

  /** Returns whether the bytes carry this generation's tag and have the size of a selected row. */
  boolean isValidRow(byte[] reply, int offset, int length) {
    return length >= RowHeader.GENERATION_HEADER_SIZE
        && RowHeader.getTag(reply, offset) == tag
        && (RowHeader.isTombstone(reply, offset)
            || (length >= fixedSize && length == getRowLength(reply, offset)));
  }

  int getRowLength(byte[] reply, int offset) {
    return lastVariableSlot < 0
        ? fixedSize
        : LittleEndian.getInt(reply, offset + lastVariableSlot) & RowLayout.END_OFFSET_MASK;
  }
}
