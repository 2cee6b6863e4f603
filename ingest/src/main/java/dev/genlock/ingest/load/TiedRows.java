package dev.genlock.ingest.load;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.row.GroupingKeys;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTies;
import dev.genlock.ingest.file.DuckDatabase;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.function.Predicate;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * Finds the rows of a load that lose to another of the same key and event time. As in a training
 * set, the greater created time wins, then the later row, and a row without a created time counts
 * as created at its event time. The store cannot decide that, because such a row is saved with the
 * load's time, so that it replaces the rows of earlier loads.
 *
 * <p>The rows that may tie go to a DuckDB table, which can spill to disk. The result takes at most
 * a bit per row.
 */
final class TiedRows {
  private final DuckDatabase database;
  private final long loadTimeMicros;
  private final GroupingKeys groupingKeys;
  private final PositionSet tiedPositions = new PositionSet();
  private final PositionSet olderPositions = new PositionSet();

  TiedRows(DuckDatabase database, SourceDefinition source, long loadTimeMicros) {
    groupingKeys = new GroupingKeys(source);
    this.loadTimeMicros = loadTimeMicros;
    this.database = database;
    database.executeStatement(
        "CREATE TABLE row_times (key BLOB, event BIGINT, created BIGINT, position BIGINT)");
  }

  /** Adds the candidates of a block whose first row has {@code firstPosition}. Thread-safe. */
  void addRows(byte[] bytes, long firstPosition, Predicate<RowBlockReader> isCandidate) {

    long position = firstPosition;
    // An appender belongs to the thread that created it.
    try (DuckDBConnection connection = database.openConnection();
        DuckDBAppender appender = connection.createAppender("row_times")) {
      for (var row = new RowBlockReader(bytes); row.next(); position++) {
        if (!isCandidate.test(row)) {
          continue;
        }
        long eventMicros = RowHeader.getEventTimeMicros(bytes, row.getRowOffset());
        long createdMicros = RowHeader.getCreatedTimeMicros(bytes, row.getRowOffset());
        appender
            .beginRow()
            .append(
                groupingKeys.appendKeys(
                    Arrays.copyOfRange(bytes, row.getKeyOffset(), row.getRowOffset()), row))
            .append(eventMicros)
            .append(createdMicros == loadTimeMicros ? eventMicros : createdMicros)
            .append(position)
            .endRow();
      }
      appender.flush();
    } catch (SQLException e) {
      throw DuckDatabase.createInternalError(e);
    }
  }

  /**
   * Must be called once, after the last {@link #addRows}.
   *
   * @param findsOlderRows whether to find also the rows whose key has a later event time
   */
  void findTies(boolean findsOlderRows) {
    database.executeStatement(
        """
        CREATE VIEW row_ranks AS
        SELECT key, event, position, created * (1::HUGEINT << 63) + position AS rank FROM row_times;
        CREATE TABLE last_rows AS
        SELECT key, event, max(rank) AS last_rank FROM row_ranks
        GROUP BY key, event HAVING count(*) > 1""");
    try {
      database.runQuery(
          "SELECT position FROM row_ranks JOIN last_rows USING (key, event) WHERE rank < last_rank",
          row -> tiedPositions.add(row.getLong(1)));
      if (findsOlderRows) {
        database.runQuery(
            """
            SELECT position FROM row_times
            JOIN (SELECT key, max(event) AS last_event FROM row_times GROUP BY key) USING (key)
            WHERE event < last_event""",
            row -> olderPositions.add(row.getLong(1)));
      }
    } catch (SQLException e) {
      throw DuckDatabase.createInternalError(e);
    }
    database.executeStatement("DROP VIEW row_ranks; DROP TABLE row_times; DROP TABLE last_rows");
  }

  long getRowCount() {
    return tiedPositions.size();
  }

  /** Returns whether {@link #selectNewestRows} omits any row. */
  boolean hasSupersededRows() {
    return tiedPositions.size() + olderPositions.size() > 0;
  }

  /** Returns the rows of {@code block} that lose no tie. Thread-safe. */
  RowBlockWriter removeTiedRows(byte[] block, long firstPosition) {
    return RowTies.removeRows(
        new RowBlockReader(block), index -> tiedPositions.contains(firstPosition + index));
  }

  /**
   * Returns the rows of {@code block} that are their key's newest. Requires that all rows of the
   * repeated keys were added, and that {@link #findTies} has found the older ones. Thread-safe.
   */
  RowBlockWriter selectNewestRows(byte[] block, long firstPosition) {
    return RowTies.removeRows(
        new RowBlockReader(block),
        index ->
            tiedPositions.contains(firstPosition + index)
                || olderPositions.contains(firstPosition + index));
  }
}
