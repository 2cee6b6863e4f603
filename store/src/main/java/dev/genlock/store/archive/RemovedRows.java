package dev.genlock.store.archive;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.store.table.SourceTable;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The rows that were removed from one archive. An off-heap table maps each key to the prefixes of
 * its removed rows. Each follows its length and the newest generation of rows that it removes.
 */
final class RemovedRows {
  private final SourceTable prefixesByKey;
  private byte[] prefixes = {};

  RemovedRows(SourceTable prefixesByKey) {
    this.prefixesByKey = prefixesByKey;
  }

  void addPrefix(RowBlockReader prefix, int generation) {
    if (contains(prefix, generation)) {
      return;
    }
    int length = loadPrefixes(prefix);
    byte[] extended =
        ByteBuffer.allocate(length + 2 * Integer.BYTES + prefix.getRowLength())
            .put(prefixes, 0, length)
            .putInt(prefix.getRowLength())
            .putInt(generation)
            .put(prefix.getBuffer(), prefix.getRowOffset(), prefix.getRowLength())
            .array();
    prefixesByKey.put(
        computeHash(prefix),
        prefix.getBuffer(),
        prefix.getKeyOffset(),
        prefix.getKeyLength(),
        extended,
        0,
        extended.length);
  }

  /**
   * Returns whether the row at the reader's position begins with a prefix of its key, and is old
   * enough.
   */
  boolean contains(RowBlockReader row, int generation) {
    int length = loadPrefixes(row);
    ByteBuffer fields = ByteBuffer.wrap(prefixes);
    for (int end = 0; end < length; ) {
      boolean coversGeneration = generation <= fields.getInt(end + Integer.BYTES);
      int start = end + 2 * Integer.BYTES;
      end = start + fields.getInt(end);
      int rowEnd = row.getRowOffset() + Math.min(end - start, row.getRowLength());
      if (coversGeneration
          && Arrays.equals(prefixes, start, end, row.getBuffer(), row.getRowOffset(), rowEnd)) {
        return true;
      }
    }
    return false;
  }

  void drop() {
    prefixesByKey.drop();
  }

  /** Copies the key's value to {@link #prefixes}, and returns its length, which is 0 for none. */
  private int loadPrefixes(RowBlockReader row) {
    while (true) {
      int length =
          prefixesByKey.copyRow(
              computeHash(row),
              row.getBuffer(),
              row.getKeyOffset(),
              row.getKeyLength(),
              prefixes,
              0);
      if (length <= prefixes.length) {
        return Math.max(0, length);
      }
      prefixes = new byte[length];
    }
  }

  private static long computeHash(RowBlockReader row) {
    return KeyHash.compute(row.getBuffer(), row.getKeyOffset(), row.getKeyLength());
  }
}
