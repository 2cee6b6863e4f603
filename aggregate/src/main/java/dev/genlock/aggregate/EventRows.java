package dev.genlock.aggregate;

/**
 * A cursor over the stored events of one key, from newest to oldest by event time and then by the
 * unsigned bytes of the id. It skips retractions.
 */
public interface EventRows {
  /** Exceeds the size of any row with its id. */
  int ALL_BYTES = 1 << 30;

  /** A source row with its derived columns, and the id in its event key. */
  interface Row {
    /** Returns the array that holds the row and the id, and at least 8 bytes after them. */
    byte[] getBuffer();

    int getRowOffset();

    int getRowLength();

    int getIdOffset();

    int getIdLength();

    long getTimeMicros();
  }

  /** Makes the newest event the next one. */
  void seekToEnd();

  /** Makes the newest event that precedes this time and id the next one. */
  void seekBefore(long timeMicros, byte[] id);

  /** Moves to the next older event, or returns false after the oldest. */
  boolean moveToPrevious();

  /** Returns the current event, which is valid until the cursor moves. */
  Row getRow();

  /**
   * Returns the next older events, or an empty block after the oldest. Only {@link #seekToEnd} and
   * other calls of this method may precede it. The block is valid until the next call.
   *
   * @param minMicros the caller reads no further block once it has met an event before this time
   * @param usedRowBytes the bytes of an event after so many, including its id, may be undefined
   */
  EventBlock readBlock(long minMicros, int usedRowBytes);
}
