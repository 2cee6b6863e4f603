package dev.genlock.core.row;

import java.util.Map;
import java.util.stream.IntStream;

/**
 * Copies fixed-width columns of source rows to rows of another layout. A null has a zero slot, so
 * slots and null bits are copied without a branch. Immutable.
 */
public final class FixedColumnCopier {
  /**
   * Pairs of positions in the two rows: the slots of 8, 4 and 1 bytes, and then the null bits. They
   * share an array, which costs one cache miss.
   */
  private final int[] positions;

  private final int longSlotsEnd;
  private final int intSlotsEnd;
  private final int byteSlotsEnd;

  /** {@code fromColumns} maps columns of {@code to} to columns of the same type in {@code from}. */
  public FixedColumnCopier(RowLayout from, RowLayout to, Map<Integer, Integer> fromColumns) {
    IntStream.Builder pairs = IntStream.builder();
    longSlotsEnd = addSlots(pairs, from, to, fromColumns, Long.BYTES);
    intSlotsEnd = longSlotsEnd + addSlots(pairs, from, to, fromColumns, Integer.BYTES);
    byteSlotsEnd = intSlotsEnd + addSlots(pairs, from, to, fromColumns, 1);
    fromColumns.forEach(
        (column, fromColumn) ->
            pairs
                .add(Byte.SIZE * from.getHeaderSize() + fromColumn)
                .add(Byte.SIZE * to.getHeaderSize() + column));
    positions = pairs.build().toArray();
  }

  /** Copies from a valid row that is no tombstone. The columns must be unset in {@code writer}. */
  public void copyColumns(byte[] row, int offset, RowWriter writer) {
    byte[] output = writer.getBuffer();
    int[] pairs = positions;
    int i = 0;
    for (; i < longSlotsEnd; i += 2) {
      LittleEndian.putLong(output, pairs[i + 1], LittleEndian.getLong(row, offset + pairs[i]));
    }
    for (; i < intSlotsEnd; i += 2) {
      LittleEndian.putInt(output, pairs[i + 1], LittleEndian.getInt(row, offset + pairs[i]));
    }
    for (; i < byteSlotsEnd; i += 2) {
      output[pairs[i + 1]] = row[offset + pairs[i]];
    }
    for (; i < pairs.length; i += 2) {
      int present = (~row[offset + (pairs[i] >>> 3)] >>> (pairs[i] & 7)) & 1;
      output[pairs[i + 1] >>> 3] &= (byte) ~(present << (pairs[i + 1] & 7));
    }
  }

  /** Returns the number of positions that it added. */
  private static int addSlots(
      IntStream.Builder pairs,
      RowLayout from,
      RowLayout to,
      Map<Integer, Integer> fromColumns,
      int width) {
    int count = 0;
    for (Map.Entry<Integer, Integer> copy : fromColumns.entrySet()) {
      if (to.getType(copy.getKey()).getFixedWidth() == width) {
        pairs.add(from.getSlotOffset(copy.getValue())).add(to.getSlotOffset(copy.getKey()));
        count += 2;
      }
    }
    return count;
  }
}
