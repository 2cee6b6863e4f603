package dev.genlock.ingest.load;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.ingest.file.DuckDatabase;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * Finds the stored rows whose keys the files lack. Both sets of keys go to DuckDB tables, which
 * spill to disk, so memory stays bounded. Thread-safe.
 */
final class AbsentKeyFinder {
  private final DuckDatabase database;

  AbsentKeyFinder(DuckDatabase database) throws SQLException {
    this.database = database;
    try (DuckDBConnection connection = database.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE file_keys (key BLOB)");
      statement.execute("CREATE TABLE stored_keys (key BLOB, event_time BIGINT, created BIGINT)");
    }
  }

  void addFileRows(RowBlockWriter block) {
    // An appender belongs to the thread that created it.
    try (DuckDBConnection connection = database.openConnection();
        DuckDBAppender fileKeys = connection.createAppender("file_keys")) {
      for (var row = new RowBlockReader(block.getBuffer(), 0, block.size()); row.next(); ) {
        fileKeys.beginRow().append(copyKey(row)).endRow();
      }
      fileKeys.flush();
    } catch (SQLException e) {
      throw DuckDatabase.createInternalError(e);
    }
  }

  /** Adds the rows that are not tombstones, and returns the block's row count. */
  int addStoredRows(byte[] block) {
    int rowCount = 0;
    try (DuckDBConnection connection = database.openConnection();
        DuckDBAppender storedKeys = connection.createAppender("stored_keys")) {
      for (var row = new RowBlockReader(block); row.next(); rowCount++) {
        if (!RowHeader.isTombstone(block, row.getRowOffset())) {
          storedKeys
              .beginRow()
              .append(copyKey(row))
              .append(RowHeader.getEventTimeMicros(block, row.getRowOffset()))
              .append(RowHeader.getCreatedTimeMicros(block, row.getRowOffset()))
              .endRow();
        }
      }
      storedKeys.flush();
    } catch (SQLException e) {
      throw DuckDatabase.createInternalError(e);
    }
    return rowCount;
  }

  void visitAbsentKeys(KeyVisitor visitor) throws SQLException {
    database.runQuery(
        "SELECT DISTINCT * FROM stored_keys ANTI JOIN file_keys USING (key)",
        row -> visitor.visitKey(row.getBytes(1), row.getLong(2), row.getLong(3)));
  }

  private static byte[] copyKey(RowBlockReader row) {
    return Arrays.copyOfRange(
        row.getBuffer(), row.getKeyOffset(), row.getKeyOffset() + row.getKeyLength());
  }

  interface KeyVisitor {
    void visitKey(byte[] key, long eventTimeMicros, long createdTimeMicros);
  }
}
