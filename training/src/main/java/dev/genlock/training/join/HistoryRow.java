package dev.genlock.training.join;

import dev.genlock.core.row.RowHeader;

/** A source row with its key and its position in the history files. */
@SuppressWarnings("ArrayRecordComponent")
record HistoryRow(byte[] key, byte[] bytes, long position) {
  long getEventMicros() {
    return RowHeader.getEventTimeMicros(bytes, 0);
  }

  long getCreatedMicros() {
    return RowHeader.getCreatedTimeMicros(bytes, 0);
  }

  long getVisibleFromMicros() {
    return Math.max(getEventMicros(), getCreatedMicros());
  }
}
