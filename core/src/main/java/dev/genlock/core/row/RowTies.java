package dev.genlock.core.row;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Rows tie if they have the same key, event time and created time. {@link RowPosition} would choose
 * among them by their bytes, so a writer that knows their order sends only the last.
 */
public final class RowTies {
  private RowTies() {}

  /** Returns bytes that are equal for two source rows of a table exactly if they tie. */
  public static byte[] encodeIdentity(RowBlockReader row) {
    return encodeIdentity(row, row.getKeyOffset(), row.getKeyLength());
  }

  /** Returns bytes that are equal for two events if their copies may tie in some grouping. */
  public static byte[] encodeEventIdentity(RowBlockReader row) {
    return encodeIdentity(
        row,
        EventKey.getIdOffset(row.getBuffer(), row.getKeyOffset(), row.getKeyLength()),
        EventKey.getIdLength(row.getBuffer(), row.getKeyOffset(), row.getKeyLength()));
  }

  private static byte[] encodeIdentity(RowBlockReader row, int keyOffset, int keyLength) {
    byte[] block = row.getBuffer();
    return ByteBuffer.allocate(2 * Long.BYTES + keyLength)
        .putLong(RowHeader.getEventTimeMicros(block, row.getRowOffset()))
        .putLong(RowHeader.getCreatedTimeMicros(block, row.getRowOffset()))
        .put(block, keyOffset, keyLength)
        .array();
  }

  /** Returns the rows of {@code block}, all of one table, that tie with no later row of it. */
  public static RowBlockWriter removeEarlierRows(RowBlockWriter block) {
    Map<ByteBuffer, Integer> lastIndexes = new HashMap<>();
    boolean[] tied = new boolean[block.getRowCount()];
    RowBlockReader row = block.createReader();
    for (int index = 0; row.next(); index++) {
      Integer earlierIndex = lastIndexes.put(ByteBuffer.wrap(encodeIdentity(row)), index);
      if (earlierIndex != null) {
        tied[earlierIndex] = true;
      }
    }
    return lastIndexes.size() == tied.length
        ? block
        : removeRows(block.createReader(), index -> tied[index]);
  }

  /**
   * Returns the rows of the new reader {@code row}, without the rows whose indexes {@code
   * isRemoved} accepts.
   */
  public static RowBlockWriter removeRows(RowBlockReader row, IntPredicate isRemoved) {
    RowBlockWriter result = new RowBlockWriter(row.getBuffer().length);
    for (int index = 0; row.next(); index++) {
      if (!isRemoved.test(index)) {
        result.append(row.getTableId(), row);
      }
    }
    return result;
  }
}
