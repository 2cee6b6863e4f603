package dev.genlock.store.archive;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.SourceTable;
import dev.genlock.store.table.Table;

/**
 * The source rows of one replaced data version in one shard. It has no index, and may hold several
 * rows of a key or the same row twice, which a rollback resolves by row order.
 *
 * <p>Like a table, it is not durable itself: checkpoints and the log rebuild it at start. Only the
 * protocol loop calls it.
 */
public interface RowArchive {
  /** Takes over the rows of {@code table}, which nobody else changes or drops from now on. */
  void adoptTable(SourceTable table);

  /** Adds the key and row at the reader's position. */
  void addRow(RowBlockReader row);

  /**
   * Removes every present row that has the key at the reader's position and begins with the source
   * row header there.
   */
  void removeRows(RowBlockReader keyAndHeader);

  /**
   * Adds about {@code maxBytes} of rows to {@code output}. A scan returns at least once every row
   * that was present at its start and has not been removed. While it waits for the disk it adds
   * nothing, and the caller repeats the call later.
   *
   * @param cursor 0, or the result of the previous call
   * @return the next cursor, or {@link Table#SCAN_END}
   */
  long scan(long cursor, int maxBytes, int tableId, RowBlockWriter output);

  /** Returns the total length of the keys and rows. */
  long getByteCount();

  /** Deletes all rows. A scan then ends. */
  void drop();
}
