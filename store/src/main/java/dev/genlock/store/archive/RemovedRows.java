package dev.genlock.store.archive;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.store.table.SourceTable;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The rows that were removed from one archive. An off-heap table maps each key to the prefixes of
 * its removed rows, each after its length.
 */
final class RemovedRows {
  private final SourceTable prefixesByKey;
  private byte[] prefixes = {};

  RemovedRows(SourceTable prefixesByKey) {
    this.prefixesByKey = prefixesByKey;
  }

  boolean isEmpty() {
    return prefixesByKey.getRowCount() == 0;
  }

  void addPrefix(RowBlockReader prefix) {
    if (contains(prefix)) {
      return;
    }
    int length = loadPrefixes(prefix);
    byte[] extended =
        ByteBuffer.allocate(length + Integer.BYTES + prefix.getRowLength())
            .put(prefixes, 0, length)
            .putInt(prefix.getRowLength())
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

  /** Returns whether the row at the reader's position begins with a prefix of its key. */
  boolean contains(RowBlockReader row) {
    int length = isEmpty() ? 0 : loadPrefixes(row);
    for (int end = 0; end < length; ) {
      int start = end + Integer.BYTES;
      end = start + ByteBuffer.wrap(prefixes).getInt(end);
      int rowEnd = row.getRowOffset() + Math.min(end - start, row.getRowLength());
      if (Arrays.equals(prefixes, start, end, row.getBuffer(), row.getRowOffset(), rowEnd)) {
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
