package dev.genlock.ingest.load;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.row.EventFanOut;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTies;
import dev.genlock.ingest.file.DuckDatabase;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * Finds the rows of a load that lose to another of the same key and event time. As in a training
 * set, the greater created time wins, then the later row, and a row without a created time counts
 * as created at its event time. The store cannot decide that, because such a row is saved with the
 * load's time, so that it replaces the rows of earlier loads. Each grouping of an event source has
 * ties of its own, so a row may lose only some of its copies.
 *
 * <p>The rows that may tie go to a DuckDB table, which can spill to disk. The result takes at most
 * a bit per row and per copy.
 */
final class TiedRows {
  private final DuckDatabase database;
  private final long loadTimeMicros;
  private final SourceDefinition source;
  private final int groupingCount;

  /** The rows that lose in every grouping. */
  private final PositionSet tiedPositions = new PositionSet();

  /** The losing copies of the other rows, as {@code position * groupingCount + groupingIndex}. */
  private final PositionSet tiedCopies = new PositionSet();

  private final PositionSet olderPositions = new PositionSet();

  TiedRows(DuckDatabase database, SourceDefinition source, long loadTimeMicros) {
    this.source = source;
    groupingCount = source.countGroupings();
    this.loadTimeMicros = loadTimeMicros;
    this.database = database;
    database.executeStatement(
        "CREATE TABLE row_times (grouping_index INTEGER, key BLOB, event BIGINT, created BIGINT, position BIGINT)");
  }

  /** Adds the candidates of a block whose first row has {@code firstPosition}. Thread-safe. */
  void addRows(byte[] bytes, long firstPosition, Predicate<RowBlockReader> isCandidate) {
    EventFanOut fanOut = groupingCount > 1 ? new EventFanOut(source) : null;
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
        for (int groupingIndex = 0; groupingIndex < groupingCount; groupingIndex++) {
          byte[] key =
              fanOut == null
                  ? Arrays.copyOfRange(bytes, row.getKeyOffset(), row.getRowOffset())
                  : fanOut.encodeKey(row, groupingIndex);
          if (key != null) {
            appender
                .beginRow()
                .append(groupingIndex)
                .append(key)
                .append(eventMicros)
                .append(createdMicros == loadTimeMicros ? eventMicros : createdMicros)
                .append(position)
                .endRow();
          }
        }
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
        SELECT *, created * (1::HUGEINT << 63) + position AS rank FROM row_times;
        CREATE TABLE last_rows AS
        SELECT grouping_index, key, event, max(rank) AS last_rank FROM row_ranks
        GROUP BY grouping_index, key, event HAVING count(*) > 1;
        CREATE TABLE tied_copies AS
        SELECT position, grouping_index
        FROM row_ranks JOIN last_rows USING (grouping_index, key, event) WHERE rank < last_rank""");
    try {
      database.runQuery(
          """
          SELECT position, grouping_index, position IN (
            SELECT position FROM row_times ANTI JOIN tied_copies USING (position, grouping_index))
          FROM tied_copies""",
          row -> addTiedCopy(row.getLong(1), row.getInt(2), row.getBoolean(3)));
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
    database.executeStatement(
        "DROP VIEW row_ranks; DROP TABLE row_times; DROP TABLE last_rows; DROP TABLE tied_copies");
  }

  private void addTiedCopy(long position, int groupingIndex, boolean hasWinningCopy) {
    if (hasWinningCopy) {
      tiedCopies.add(position * groupingCount + groupingIndex);
    } else if (groupingIndex == 0) {
      tiedPositions.add(position);
    }
  }

  long getRowCount() {
    return tiedPositions.size();
  }

  /** Returns whether {@link #selectNewestRows} omits any row. */
  boolean hasSupersededRows() {
    return tiedPositions.size() + olderPositions.size() > 0;
  }

  /**
   * Returns the losing copies of the rows that {@link #removeTiedRows} keeps of a block, as {@link
   * EventFanOut#splitRows(byte[], BitSet)} takes them. Thread-safe.
   */
  BitSet findTiedCopies(int rowCount, long firstPosition) {
    BitSet copies = new BitSet(0);
    if (tiedCopies.size() == 0) {
      return copies;
    }
    int copyIndex = 0;
    for (long position = firstPosition; position < firstPosition + rowCount; position++) {
      if (!tiedPositions.contains(position)) {
        for (int groupingIndex = 0; groupingIndex < groupingCount; groupingIndex++) {
          copies.set(copyIndex++, tiedCopies.contains(position * groupingCount + groupingIndex));
        }
      }
    }
    return copies;
  }

  /** Returns the rows of {@code block} that have a copy which loses no tie. Thread-safe. */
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
