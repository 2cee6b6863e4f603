package dev.genlock.store.events;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.Table;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Scans and samples the rows of one {@link EventTable}.
 *
 * <p>A page can end within a key, so a position does not fit a cursor. A cursor instead names a
 * position that is kept here. That of an abandoned scan is forgotten once many newer ones exist; a
 * scan that comes back after that starts again, and so repeats rows but misses none.
 */
final class EventScans {
  private static final int MAX_POSITION_COUNT = 512;

  /** About how much larger the rows of a chunk are than the chunk. */
  private static final int EXPANSION_FACTOR = 4;

  /**
   * Where a scan continues.
   *
   * @param keys the entity keys that precede {@code keyCursor} and are unfinished
   * @param end the last event of the first key that was returned, or {@code MAX}
   * @param previousCursor the cursor that led here, which a retry may still use
   */
  private record Position(
      long keyCursor, List<byte[]> keys, EventIdentity end, long previousCursor) {}

  private static final Position START = new Position(0, List.of(), EventIdentity.MAX, 0);

  private final EventTable table;
  private final Table entityKeys;
  private final LinkedHashMap<Long, Position> positions = new LinkedHashMap<>();
  private final KeyCursor cursor = new KeyCursor();
  private final byte[] eventKey = new byte[KeyCodec.MAX_KEY_SIZE];
  private long lastCursor;

  EventScans(EventTable table, Table entityKeys) {
    this.table = table;
    this.entityKeys = entityKeys;
  }

  /** See {@link Table#scan}. */
  long scan(long scanCursor, int maxBytes, int tableId, RowBlockWriter output) {
    Position position = positions.getOrDefault(scanCursor, START);
    positions.remove(position.previousCursor);
    ArrayDeque<byte[]> keys = new ArrayDeque<>(position.keys);
    long keyCursor = position.keyCursor;
    EventIdentity end = position.end;
    long endSize = (long) output.size() + Math.max(1, maxBytes);
    while (output.size() < endSize && (!keys.isEmpty() || keyCursor != Table.SCAN_END)) {
      if (keys.isEmpty()) {
        RowBlockWriter records = new RowBlockWriter();
        int recordBytes = (int) ((endSize - output.size()) / EXPANSION_FACTOR);
        keyCursor = entityKeys.scan(keyCursor, recordBytes, 0, records);
        keys.addAll(listKeys(records));
        continue;
      }
      EventIdentity last = appendEvents(keys.getFirst(), end, endSize, tableId, output);
      end = last == null ? EventIdentity.MAX : last;
      if (last == null) {
        keys.removeFirst();
      }
    }
    return keys.isEmpty() && keyCursor == Table.SCAN_END
        ? Table.SCAN_END
        : savePosition(new Position(keyCursor, List.copyOf(keys), end, scanCursor));
  }

  /** Adds the newest row of each of {@code count} uniformly chosen entity keys. */
  void sample(RandomGenerator random, int count, int tableId, RowBlockWriter output) {
    RowBlockWriter records = new RowBlockWriter();
    entityKeys.sample(random, count, 0, records);
    for (byte[] key : listKeys(records)) {
      appendEvents(key, EventIdentity.MAX, 0, tableId, output);
    }
  }

  private static List<byte[]> listKeys(RowBlockWriter records) {
    byte[][] keys = new byte[records.getRowCount()][];
    RowBlockReader record = records.createReader();
    for (int index = 0; record.next(); index++) {
      keys[index] =
          Arrays.copyOfRange(record.getBuffer(), record.getKeyOffset(), record.getRowOffset());
    }
    return Arrays.asList(keys);
  }

  /**
   * Appends the rows before {@code end} until {@code output} has {@code endSize} bytes. It returns
   * the identity of the last, or null if it has finished the key.
   */
  private @Nullable EventIdentity appendEvents(
      byte[] entityKey, EventIdentity end, long endSize, int tableId, RowBlockWriter output) {
    table.loadRecord(entityKey, 0, entityKey.length, cursor.reader);
    cursor.selectRecord(
        cursor.reader.isHead() ? table.getLargeKey(cursor.reader, entityKey) : null);
    cursor.seekBefore(end);
    System.arraycopy(entityKey, 0, eventKey, 0, entityKey.length);
    while (cursor.moveToPreviousRow()) {
      StoredEvent event = cursor.getRow();
      int keyLength =
          EventKey.putIdentity(
              eventKey,
              entityKey.length,
              event.getTimeMicros(),
              event.bytes,
              event.getIdOffset(),
              event.getIdLength());
      output.append(
          tableId, eventKey, 0, keyLength, event.bytes, event.getRowOffset(), event.getRowLength());
      if (output.size() >= endSize) {
        return event.copyIdentity();
      }
    }
    return null;
  }

  private long savePosition(Position position) {
    lastCursor = RowTable.isScanCursor(lastCursor + 1) ? lastCursor + 1 : 1;
    positions.put(lastCursor, position);
    if (positions.size() > MAX_POSITION_COUNT) {
      positions.pollFirstEntry();
    }
    return lastCursor;
  }
}
