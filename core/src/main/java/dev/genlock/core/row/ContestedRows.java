package dev.genlock.core.row;

import java.nio.ByteBuffer;

/**
 * The rules for written rows that a primary neither saves nor refuses, because only their writer
 * can tell whether they contradict the stored row. See also {@link
 * EventCollisions#areDifferentEvents}.
 */
public final class ContestedRows {
  private ContestedRows() {}

  /** Returns an id that the copies of a written row share in all groupings. */
  public static ByteBuffer encodeId(RowBlockReader row) {
    byte[] block = row.getBuffer();
    return encodeId(block, row.getKeyOffset(), row.getKeyLength(), block, row.getRowOffset());
  }

  /** Like {@link #encodeId(RowBlockReader)}. */
  public static ByteBuffer encodeId(
      byte[] key, int keyOffset, int keyLength, byte[] row, int rowOffset) {
    boolean isEvent = EventKey.isEventKey(key, keyOffset, keyLength);
    int offset = isEvent ? EventKey.getIdOffset(key, keyOffset, keyLength) - Long.BYTES : keyOffset;
    int length = isEvent ? EventKey.getIdLength(key, keyOffset, keyLength) + Long.BYTES : keyLength;
    return ByteBuffer.allocate(length + Long.BYTES)
        .put(key, offset, length)
        .put(row, rowOffset + RowHeader.CREATED_TIME_OFFSET, Long.BYTES)
        .flip();
  }

  /**
   * Returns whether {@code row} and {@code stored} are a delete and a row of a stream whose tie
   * values do not confirm their order.
   */
  public static boolean isDeleteOutOfOrder(RowPosition row, RowPosition stored) {
    return stored.hasStreamOrigin()
        && row.isTombstone() != stored.isTombstone()
        && Long.signum(row.compareTo(stored))
            != Long.signum(Long.compare(row.tieValue(), stored.tieValue()));
  }

  /**
   * Returns whether {@code event} loses to {@code retraction} in a later grouping, where that may
   * be the retraction of another first key. An older push does not count: it cannot wait for its
   * own retraction to reach the first grouping.
   */
  public static boolean mayLoseToOtherRetraction(RowPosition event, RowPosition retraction) {
    int order = event.compareIgnoringContent(retraction);
    return order == 0 || (order < 0 && event.hasStreamOrigin());
  }

  /**
   * Returns whether a retraction would beat an event only by its offset, because their records have
   * one time. In a later grouping, the event may be the one that replaces the retracted event.
   */
  public static boolean isRetractionTie(RowPosition row, RowPosition stored) {
    return row.isTombstone()
        && !stored.isTombstone()
        && row.tieValue() == stored.tieValue()
        && StreamOrigin.isTime(row.tieValue())
        && row.compareTo(stored) > 0;
  }
}
