package dev.genlock.store.node;

import static dev.genlock.protocol.control.SourceComparison.isAhead;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.control.SourceComparison;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.table.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares two generations of a source key by key in one shard, over successive status requests.
 * From cluster version 3 on, {@link TableComparison} replaces it.
 *
 * <p>Each request checks the next page of the newer generation, the keys of both generations'
 * newest rows, and the keys that were missed before. A producer that writes both generations has
 * rows in flight, so a missed row is confirmed only when it has been missed for the tolerance.
 */
final class ShardComparison {
  private static final int MAX_MISSED_ROW_COUNT = 64;
  private static final long NONE = Long.MIN_VALUE;

  /**
   * A row of the newer generation that the older one has lacked since {@code foundMicros}.
   *
   * @param inherited whether the first sample found it, so that an earlier primary may have too
   */
  private record MissedRow(StoredRow row, long foundMicros, boolean inherited) {}

  private final Map<ByteBuffer, MissedRow> missedRows = new LinkedHashMap<>();
  private long cursor;
  private boolean hasSampled;
  private long matchedMicros = NONE;

  /** Checks one more sample, which it copies to {@code sampledRows}. */
  @SuppressWarnings("ByteBufferBackingArray") // Each key wraps a whole array.
  SourceComparison.Result compareSample(
      ShardState state, SourceComparison request, long nowMicros, RowBlockWriter sampledRows) {
    ShardTable older = state.findTable(request.olderId());
    ShardTable newer = state.findTable(request.newerId());
    if (newer == null) {
      hasSampled = true;
      missedRows.clear();
      return SourceComparison.Result.EMPTY;
    }
    Set<ByteBuffer> keys = new LinkedHashSet<>(missedRows.keySet());
    keys.add(ByteBuffer.wrap(newer.getNewestKey()));
    if (older != null) {
      keys.add(ByteBuffer.wrap(older.getNewestKey()));
    }
    addNextKeys(newer.getRows(), sampledRows, keys);
    StoredRow.Finder finder = new StoredRow.Finder();
    boolean undecided = false;
    for (ByteBuffer key : keys) {
      StoredRow olderRow = finder.findRow(state.findRows(request.olderId()), key.array());
      StoredRow newerRow = finder.findRow(newer.getRows(), key.array());
      compareRows(key, olderRow, newerRow, request, nowMicros);
      undecided |=
          !olderRow.isProduced()
              && olderRow.eventMicros() != NONE
              && isRequired(olderRow, newerRow, request);
    }
    hasSampled = true;
    long missedMicros = NONE;
    long unconfirmedSinceMicros = Long.MAX_VALUE;
    for (MissedRow missed : missedRows.values()) {
      if (isAhead(nowMicros, missed.foundMicros)) {
        missedMicros = Math.max(missedMicros, missed.row.eventMicros());
      } else {
        unconfirmedSinceMicros =
            Math.min(unconfirmedSinceMicros, missed.inherited ? 0 : missed.foundMicros);
      }
    }
    return new SourceComparison.Result(
        missedMicros, request.newerId(), unconfirmedSinceMicros, matchedMicros, undecided);
  }

  private void addNextKeys(Table table, RowBlockWriter sampledRows, Set<ByteBuffer> keys) {
    int rowCount = SamplingTasks.getSampleRowCount(table);
    if (cursor == Table.SCAN_END || table.getRowCount() <= rowCount) {
      cursor = 0;
    }
    int maxBytes = (int) (rowCount * SamplingTasks.getMeanRowBytes(table));
    cursor = table.scan(cursor, maxBytes, 0, sampledRows);
    byte[] block = sampledRows.getBuffer();
    for (RowBlockReader rows = new RowBlockReader(block, 0, sampledRows.size()); rows.next(); ) {
      int offset = rows.getKeyOffset();
      keys.add(ByteBuffer.wrap(Arrays.copyOfRange(block, offset, offset + rows.getKeyLength())));
    }
  }

  private void compareRows(
      ByteBuffer key, StoredRow older, StoredRow newer, SourceComparison request, long nowMicros) {
    MissedRow missed = missedRows.get(key);
    if (missed != null) {
      boolean received =
          !isAhead(missed.row.eventMicros(), older.eventMicros())
              && (older.isProduced() || (older.deleted() && missed.row.deleted()));
      if (received) {
        matchedMicros = Math.max(matchedMicros, older.eventMicros());
      } else if (isRequired(older, newer, request)) {
        if (isAhead(nowMicros, missed.foundMicros)) {
          missedRows.put(key, new MissedRow(newer, missed.foundMicros, missed.inherited));
        }
        return;
      }
      missedRows.remove(key);
    }
    if (older.isProduced() && newer.eventMicros() != NONE) {
      matchedMicros = Math.max(matchedMicros, older.eventMicros());
    }
    if (isRequired(older, newer, request) && isAhead(newer.eventMicros(), older.eventMicros())) {
      addMissedRow(key, new MissedRow(newer, nowMicros, !hasSampled));
    }
  }

  /** Returns whether the older generation must receive the newer one's row. */
  private static boolean isRequired(StoredRow older, StoredRow newer, SourceComparison request) {
    return !(older.deleted() && newer.deleted())
        && !(older.corrected() && newer.corrected())
        && newer.eventMicros() > request.replacedMicros()
        && (older.eventMicros() != NONE || newer.eventMicros() > request.historyMicros());
  }

  /**
   * A full map drops its oldest confirmed row, so that the newest missed event time keeps up with a
   * producer that writes new keys.
   */
  private void addMissedRow(ByteBuffer key, MissedRow missed) {
    if (missedRows.size() == MAX_MISSED_ROW_COUNT) {
      List<Map.Entry<ByteBuffer, MissedRow>> confirmed =
          missedRows.entrySet().stream()
              .filter(entry -> isAhead(missed.foundMicros, entry.getValue().foundMicros))
              .sorted(Comparator.comparingLong(entry -> entry.getValue().row.eventMicros()))
              .toList();
      if (confirmed.size() < 2
          || confirmed.getLast().getValue().row.eventMicros() >= missed.row.eventMicros()) {
        return;
      }
      missedRows.remove(confirmed.getFirst().getKey());
    }
    missedRows.put(key, missed);
  }
}
