package dev.genlock.client;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.nio.ByteBuffer;
import java.util.Set;

/**
 * The result of a write whose rows are all saved.
 *
 * @param supersededRowCount the rows that are not served, because they lost to a newer row of their
 *     key or are dated before a replace load, the retention or an erasure. A row that equals the
 *     stored one does not count.
 * @param tiedRowCount in a merge load or session, those that lost to a row with equal event and
 *     created times
 * @param contestedRowIds those of an ingest node's {@link dev.genlock.core.row.ContestedRows},
 *     which are not saved. Any other write fails if it has such a row.
 */
public record WriteResult(
    long rowCount,
    long supersededRowCount,
    @JsonIgnore long tiedRowCount,
    @JsonIgnore Set<ByteBuffer> contestedRowIds) {
  /** The ids are null if the result was read from JSON. */
  public WriteResult {
    contestedRowIds = contestedRowIds == null ? Set.of() : Set.copyOf(contestedRowIds);
  }

  public WriteResult(long rowCount, long supersededRowCount, long tiedRowCount) {
    this(rowCount, supersededRowCount, tiedRowCount, Set.of());
  }

  public WriteResult(long rowCount, long supersededRowCount) {
    this(rowCount, supersededRowCount, 0);
  }

  /**
   * Returns the result for {@code inputRowCount} rows, of which the encoder dropped some as ties.
   */
  public WriteResult includeDroppedRows(long inputRowCount) {
    return new WriteResult(
        inputRowCount,
        supersededRowCount + inputRowCount - rowCount,
        tiedRowCount,
        contestedRowIds);
  }
}
