package dev.genlock.client;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * The result of a write whose rows are all saved.
 *
 * @param supersededRowCount the rows that are not served, because they lost to a newer row of their
 *     key or are dated before a replace load, the retention or an erasure. A row that equals the
 *     stored one does not count.
 * @param tiedRowCount in a merge load or session, those that lost to a row with equal event and
 *     created times
 */
public record WriteResult(long rowCount, long supersededRowCount, @JsonIgnore long tiedRowCount) {
  public WriteResult(long rowCount, long supersededRowCount) {
    this(rowCount, supersededRowCount, 0);
  }

  /**
   * Returns the result for {@code inputRowCount} rows, of which the encoder dropped some as ties.
   */
  public WriteResult includeDroppedRows(long inputRowCount) {
    return new WriteResult(
        inputRowCount, supersededRowCount + inputRowCount - rowCount, tiedRowCount);
  }
}
