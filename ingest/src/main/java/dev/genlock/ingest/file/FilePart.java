package dev.genlock.ingest.file;

import java.util.Set;

/** Consecutive rows of one file. Different parts may be read at once, and each repeatedly. */
public interface FilePart {
  long UNKNOWN_ROW_COUNT = -1;

  /** Returns the row count that the file itself records, or {@link #UNKNOWN_ROW_COUNT}. */
  default long getDeclaredRowCount() {
    return UNKNOWN_ROW_COUNT;
  }

  /** Reads every row, and returns the names of the columns that match no field. */
  Set<String> readRows(RowConsumer consumer);
}
