package dev.genlock.client.read;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.row.NumberDecoder;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.Staleness;
import java.util.List;

/** Checks the rows of one served generation and copies its selected numbers out. Immutable. */
public final class ViewDecoder {
  public final GenerationName name;
  public final RowLayout layout;
  public final NumberDecoder numbers;
  final long maxStalenessMicros;
  public final int groupIndex;
  public final int indexInGroup;

  private final int tag;
  private final int fixedSize;

  ViewDecoder(
      GenerationName name,
      ViewDefinition definition,
      RowLayout layout,
      int groupIndex,
      int indexInGroup,
      List<Integer> featureIndexes,
      int[] featureColumns) {
    this.name = name;
    this.groupIndex = groupIndex;
    this.indexInGroup = indexInGroup;
    this.layout = layout;
    maxStalenessMicros = Staleness.getMaxStalenessMicros(definition);
    tag = layout.getTag();
    fixedSize = layout.getFixedSize();
    numbers =
        new NumberDecoder(
            layout,
            featureIndexes.stream().mapToInt(index -> featureColumns[index]).toArray(),
            featureIndexes.stream().mapToInt(Integer::intValue).toArray());
  }

  /** Returns whether the bytes carry this generation's tag and are long enough to decode. */
  boolean isValidRow(byte[] reply, int offset, int length) {
    return length >= RowHeader.GENERATION_HEADER_SIZE
        && RowHeader.getTag(reply, offset) == tag
        && (length >= fixedSize || RowHeader.isTombstone(reply, offset));
  }
}
