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
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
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
  private static final int PAGE_BITS = 16;

  private final DuckDatabase database;
  private final long loadTimeMicros;
  private final GroupingKeys groupingKeys;
  private final Map<Long, BitSet> positionsByPage = new HashMap<>();
  private long rowCount;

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

  /** Must be called once, after the last {@link #addRows}. */
  void findTies() {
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
          row -> addPosition(row.getLong(1)));
    } catch (SQLException e) {
      throw DuckDatabase.createInternalError(e);
    }
    database.executeStatement("DROP VIEW row_ranks; DROP TABLE row_times; DROP TABLE last_rows");
  }

  long getRowCount() {
    return rowCount;
  }

  /** Returns the rows of {@code block} that lose to no other row. Thread-safe. */
  RowBlockWriter removeTiedRows(byte[] block, long firstPosition) {
    return RowTies.removeRows(new RowBlockReader(block), index -> isTied(firstPosition + index));
  }

  private void addPosition(long position) {
    positionsByPage
        .computeIfAbsent(position >>> PAGE_BITS, _ -> new BitSet())
        .set(getPageOffset(position));
    rowCount++;
  }

  private boolean isTied(long position) {
    BitSet page = positionsByPage.get(position >>> PAGE_BITS);
    return page != null && page.get(getPageOffset(position));
  }

  private static int getPageOffset(long position) {
    return (int) position & ((1 << PAGE_BITS) - 1);
  }
}
