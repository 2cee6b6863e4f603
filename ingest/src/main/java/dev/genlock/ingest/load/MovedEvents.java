package dev.genlock.ingest.load;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The copies of a load's events that follow the retraction of their time and id under another first
 * key. A later grouping refuses such a copy while it has the retracted event, and blocks are saved
 * in any order, so each copy is sent with a retraction of its own.
 *
 * @param copyIds ascending, as {@code position * groupingCount + groupingIndex}
 * @param retractionMicros the created time of each copy's retraction
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record MovedEvents(long[] copyIds, long[] retractionMicros) {
  static final MovedEvents NONE = new MovedEvents(new long[0], new long[0]);

  /** Returns the retraction that must precede a copy of {@code row}, or null if it needs none. */
  byte @Nullable [] createRetraction(long copyId, RowBlockReader row) {
    int index = Arrays.binarySearch(copyIds, copyId);
    if (index < 0) {
      return null;
    }
    byte[] retraction =
        Arrays.copyOfRange(
            row.getBuffer(), row.getRowOffset(), row.getRowOffset() + row.getRowLength());
    retraction[RowHeader.FLAGS_OFFSET] |= RowHeader.TOMBSTONE_FLAG;
    LittleEndian.putLong(retraction, RowHeader.CREATED_TIME_OFFSET, retractionMicros[index]);
    return retraction;
  }
}
