package dev.genlock.store.table;

/**
 * A table with the operations that its owner needs. Read loops read it through a {@link
 * LookupBatch} while it changes.
 */
public interface SourceTable extends Table {
  /** Inserts or replaces the key's row. */
  void put(
      long hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] row,
      int rowOffset,
      int rowLength);

  /** Like {@link #put}, for a row that no other thread can be reading, which may be faster. */
  void putUnshared(
      long hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] row,
      int rowOffset,
      int rowLength);

  /**
   * Like {@link #put}, for a table that no other thread reads before {@link #completePuts} or
   * {@link #publishTo}. Until then the byte count may include replaced rows.
   */
  default void putDeferred(
      long hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] row,
      int rowOffset,
      int rowLength) {
    putUnshared(hash, key, keyOffset, keyLength, row, rowOffset, rowLength);
  }

  default void completePuts() {}

  /** Sizes the index of an empty table for {@code rowCount} rows, so that it need not grow. */
  default void expectRows(long rowCount) {}

  /** Removes the key's row, and returns whether there was one. */
  boolean remove(long hash, byte[] key, int keyOffset, int keyLength);

  /** Returns the space of replaced rows in later {@link TableFactory#reclaim} calls. */
  void requestCompaction();

  /** See {@link TableDirectory#publish}. */
  void publishTo(TableDirectory directory, int tableId, long version, int dataVersionId);

  /** Empties the table for good. Its memory returns in later {@link TableFactory#reclaim} calls. */
  void drop();
}
