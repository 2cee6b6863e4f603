package dev.genlock.client;

/**
 * The result of a write whose rows are all saved.
 *
 * @param supersededRowCount the rows that are not served, because they lost to a newer row of their
 *     key or are dated before a replace load, the retention or an erasure. A row that equals the
 *     stored one does not count.
 */
public record WriteResult(long rowCount, long supersededRowCount) {
  /**
   * Returns the result for {@code inputRowCount} rows, of which the encoder dropped some as ties.
   */
  public WriteResult includeDroppedRows(long inputRowCount) {
    return new WriteResult(inputRowCount, supersededRowCount + inputRowCount - rowCount);
  }
}
