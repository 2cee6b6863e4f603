package dev.genlock.store.table;

import dev.genlock.core.row.RowBlockWriter;
import java.util.random.RandomGenerator;

/**
 * Read access to a map from keys to rows, for the shard loop. {@code hash} must be the same in
 * every call for one key.
 */
public interface Table {
  long SCAN_END = -1;
  int MAX_KEY_LENGTH = 1024;

  /**
   * Copies the key's row to {@code output} if it fits there.
   *
   * @return the row's length, whether or not it was copied, or -1 if the key is absent
   */
  int copyRow(long hash, byte[] key, int keyOffset, int keyLength, byte[] output, int outputOffset);

  boolean contains(long hash, byte[] key, int keyOffset, int keyLength);

  /** Returns false only if the key is absent. It reads no row and no index. */
  default boolean mayContain(byte[] key, int keyOffset, int keyLength) {
    return true;
  }

  /**
   * Adds the next rows to {@code output}: at least one, if any is left, and then until their keys
   * and rows reach {@code maxBytes}. A scan visits every key that is present throughout exactly
   * once, and any other key at most once, with its current row, whatever is written between calls.
   *
   * @param cursor 0, or the result of the previous call
   * @return the next cursor, or {@link #SCAN_END}
   */
  long scan(long cursor, int maxBytes, int tableId, RowBlockWriter output);

  /** Adds {@code count} distinct, uniformly chosen rows to {@code output}, or all if fewer. */
  void sample(RandomGenerator random, int count, int tableId, RowBlockWriter output);

  /** Returns the table that a lookup reads first, by the hash of the entity key. */
  default Table getPrefetchedTable() {
    return this;
  }

  long getRowCount();

  /** Returns the total length of the current keys and rows, without overhead. */
  long getByteCount();

  /** Returns the size of the rows in row blocks, as a checkpoint writes them. */
  default long getEncodedByteCount() {
    return getByteCount() + getRowCount() * RowBlockWriter.ENTRY_HEADER_SIZE;
  }
}
