package dev.genlock.ingest.file;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.Collection;

/** Consecutive rows of one file. Different parts may be read at once, and each repeatedly. */
interface FilePart {
  DataFile getPath();

  /** Returns the row count that the file itself records, or {@link FileRows#UNKNOWN_ROW_COUNT}. */
  default long getDeclaredRowCount() {
    return FileRows.UNKNOWN_ROW_COUNT;
  }

  /** Reads every row, and returns the names of the columns. */
  Collection<String> readRows(RowConsumer consumer);

  /** Adds {@code position} to {@code error}, if the row at that position caused it. */
  static GenlockException locateError(GenlockException error, String position) {
    boolean invalidInput =
        error.getCode() == ErrorCode.INVALID_ARGUMENT
            || error.getCode() == ErrorCode.LIMIT_EXCEEDED;
    return invalidInput ? error.withContext(position) : error;
  }
}
