package dev.genlock.ingest.load;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.EventCollisions;
import dev.genlock.core.row.EventFanOut;
import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTies;
import dev.genlock.ingest.file.DuckDatabase;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * Finds the rows of a load that lose to another of the same key and event time. As in a training
 * set, the greater created time wins, then the later row, and a row without a created time counts
 * as created at its event time. The store cannot decide that, because such a row is saved with the
 * load's time, so that it replaces the rows of earlier loads. Each grouping of an event source has
 * ties of its own, so a row may lose only some of its copies. Events of different first keys do not
 * tie: they collide, unless all but the last are retracted.
 *
 * <p>The rows that may tie go to a DuckDB table, which can spill to disk. The result takes at most
 * a bit per row and per copy, and 16 bytes per {@linkplain MovedEvents moved copy}.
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
  private MovedEvents movedEvents = MovedEvents.NONE;

  TiedRows(DuckDatabase database, SourceDefinition source, long loadTimeMicros) {
    this.source = source;
    groupingCount = source.countGroupings();
    this.loadTimeMicros = loadTimeMicros;
    this.database = database;
    database.executeStatement(
        """
        CREATE TABLE row_times (
          grouping_index INTEGER, key BLOB, first_key BLOB, is_retraction BOOLEAN,
          event BIGINT, saved_created BIGINT, position BIGINT)""");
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
        byte[] firstKey = Arrays.copyOfRange(bytes, row.getKeyOffset(), row.getRowOffset());
        for (int groupingIndex = 0; groupingIndex < groupingCount; groupingIndex++) {
          byte[] key = fanOut == null ? firstKey : fanOut.encodeKey(row, groupingIndex);
          if (key != null) {
            appender
                .beginRow()
                .append(groupingIndex)
                .append(key)
                .append(groupingIndex == 0 ? new byte[0] : firstKey)
                .append(RowHeader.isTombstone(bytes, row.getRowOffset()))
                .append(eventMicros)
                .append(createdMicros)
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
   * @param keepsStoredRows whether the load is merged with rows that its retractions may remove
   * @throws GenlockException if two events collide
   */
  void findTies(boolean findsOlderRows, boolean keepsStoredRows) {
    database.executeStatement(
        """
        CREATE VIEW row_ranks AS
        SELECT *, if(saved_created = %d, event, saved_created) * (1::HUGEINT << 63) + position AS rank
        FROM row_times;
        CREATE TABLE last_rows AS
        SELECT grouping_index, key, first_key, event, max(rank) AS last_rank FROM row_ranks
        GROUP BY grouping_index, key, first_key, event HAVING count(*) > 1;
        CREATE TABLE tied_copies AS
        SELECT position, grouping_index
        FROM row_ranks JOIN last_rows USING (grouping_index, key, first_key, event)
        WHERE rank < last_rank;
        CREATE TABLE shared_copies AS
        SELECT position, grouping_index, first_key, is_retraction, saved_created,
          rank = max(rank) OVER row_key AS is_last,
          max(saved_created) FILTER (is_retraction) OVER row_key AS retracted
        FROM row_ranks ANTI JOIN tied_copies USING (position, grouping_index)
        WHERE grouping_index > 0
        WINDOW row_key AS (PARTITION BY grouping_index, key)
        QUALIFY count(*) OVER row_key > 1;
        INSERT INTO tied_copies SELECT position, grouping_index FROM shared_copies WHERE NOT is_last"""
            .formatted(loadTimeMicros));
    try {
      database.runQuery(
          """
          SELECT grouping_index, first_key FROM shared_copies
          WHERE NOT is_last AND NOT is_retraction ORDER BY position, grouping_index LIMIT 1""",
          row -> {
            throw createCollisionError(row.getInt(1), row.getBytes(2));
          });
      if (keepsStoredRows) {
        movedEvents = findMovedEvents();
      }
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
        "DROP VIEW row_ranks; DROP TABLE row_times; DROP TABLE last_rows; DROP TABLE tied_copies; DROP TABLE shared_copies");
  }

  private GenlockException createCollisionError(int groupingIndex, byte[] rowKey) {
    int idColumn = source.findColumnIndex(source.requireEvents().idField());
    return EventCollisions.createFileRefusal(
        source.getGrouping(groupingIndex),
        EventKey.decodeId(source.columns().get(idColumn).type(), rowKey, 0, rowKey.length),
        EventKey.getTimeMicros(rowKey, 0, rowKey.length));
  }

  /**
   * A retraction would win a tie with the event, so it is created at least a microsecond earlier.
   */
  private MovedEvents findMovedEvents() throws SQLException {
    LongStream.Builder copyIds = LongStream.builder();
    LongStream.Builder retractionMicros = LongStream.builder();
    database.runQuery(
        """
        SELECT position, grouping_index, least(retracted, saved_created - 1) FROM shared_copies
        WHERE NOT is_retraction ORDER BY position, grouping_index""",
        row -> {
          copyIds.add(row.getLong(1) * groupingCount + row.getInt(2));
          retractionMicros.add(row.getLong(3));
        });
    return new MovedEvents(copyIds.build().toArray(), retractionMicros.build().toArray());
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

  /** Passes on the rows of {@code block} that have a copy which loses no tie. Thread-safe. */
  void forwardBlock(
      byte[] block, int rowCount, long firstPosition, LoadInput.BlockConsumer blockConsumer) {
    BitSet omittedCopies = new BitSet(0);
    if (tiedPositions.size() + tiedCopies.size() == 0) {
      blockConsumer.acceptBlock(block, rowCount, omittedCopies);
      return;
    }
    RowBlockWriter output = new RowBlockWriter(block.length);
    int keptRowCount = 0;
    long position = firstPosition;
    for (RowBlockReader row = new RowBlockReader(block); row.next(); position++) {
      if (tiedPositions.contains(position)) {
        continue;
      }
      for (int groupingIndex = 1; groupingIndex < groupingCount; groupingIndex++) {
        byte[] retraction =
            movedEvents.createRetraction(position * groupingCount + groupingIndex, row);
        if (retraction != null) {
          int firstCopyIndex = output.getRowCount() * groupingCount;
          omittedCopies.set(firstCopyIndex, firstCopyIndex + groupingCount);
          omittedCopies.clear(firstCopyIndex + groupingIndex);
          output.append(row.getTableId(), row, retraction, 0, retraction.length);
        }
      }
      for (int groupingIndex = 0; groupingIndex < groupingCount; groupingIndex++) {
        omittedCopies.set(
            output.getRowCount() * groupingCount + groupingIndex,
            tiedCopies.contains(position * groupingCount + groupingIndex));
      }
      output.append(row.getTableId(), row);
      keptRowCount++;
    }
    if (keptRowCount > 0) {
      blockConsumer.acceptBlock(output.toByteArray(), keptRowCount, omittedCopies);
    }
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
