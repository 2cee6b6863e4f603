package dev.genlock.ingest.kafka;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Orders a record without a value, whose timestamp has only milliseconds, by offset among the rows
 * of its key within that millisecond. Not thread-safe.
 *
 * <p>The delete takes the event time of an earlier row, which this tracker or else the store has.
 * It never takes a later time, so no replay removes a row that follows it. See
 * journal/bug-added-column-replay-deletes-live-rows.md.
 */
final class DeleteOrderTracker {
  private static final long MICROS_PER_MILLI = 1000;
  private static final int MAX_BYTES = 16 << 20;

  /** Approximates the heap that the map takes for each key. */
  private static final int ENTRY_BYTES = 180;

  record RowTimes(long eventMicros, long createdMicros) {}

  private final SequencedMap<ByteBuffer, RowTimes> newestRows = new LinkedHashMap<>();

  /**
   * The keys whose entry in {@link #newestRows} is a delete, or a row that was raised above one.
   */
  private final Set<ByteBuffer> orderedKeys = new HashSet<>();

  private long byteCount;
  private long maxEventMicros;
  private long maxEvictedMicros = Long.MIN_VALUE;

  /** Returns the times with which a delete of {@code key} is saved. */
  RowTimes orderDelete(byte[] key, RowTimes times) {
    RowTimes row = newestRows.get(ByteBuffer.wrap(key));
    return row == null || !isInRestOfMillisecond(row, times)
        ? times
        : new RowTimes(
            row.eventMicros(),
            Math.max(
                times.createdMicros(),
                Math.min(row.createdMicros(), roundUp(times.eventMicros()))));
  }

  /** Returns whether a row that this tracker lacks may supersede a delete of its millisecond. */
  boolean mayFollowEvictedRow(RowTimes delete) {
    return delete.eventMicros() < maxEvictedMicros;
  }

  /** Returns whether {@code stored} precedes {@code delete}, but wins by its microseconds. */
  static boolean survivesLaterDelete(RowTimes stored, RowTimes delete) {
    return isInRestOfMillisecond(stored, delete)
        && stored.eventMicros() > delete.eventMicros()
        && stored.createdMicros() < delete.createdMicros();
  }

  /** Notes a record that every later row of its key and event time must supersede. */
  void observeOrderedRecord(byte[] key, RowTimes times) {
    RowTimes newest = newestRows.get(ByteBuffer.wrap(key));
    if (newest == null || times.eventMicros() >= newest.eventMicros()) {
      putRow(key, times);
      orderedKeys.add(ByteBuffer.wrap(key));
    }
  }

  /**
   * Returns the created time with which a row is saved. A row's own created time does not show that
   * it follows a delete, whose created time the partition's base has raised.
   */
  long orderRow(byte[] key, RowTimes times) {
    RowTimes delete =
        orderedKeys.contains(ByteBuffer.wrap(key)) ? newestRows.get(ByteBuffer.wrap(key)) : null;
    return delete != null && delete.eventMicros() == times.eventMicros()
        ? Math.max(times.createdMicros(), delete.createdMicros() + 1)
        : times.createdMicros();
  }

  /** {@code hasCreatedTime} means the row's own field. */
  void observeRow(byte[] key, RowTimes times, boolean hasCreatedTime) {
    RowTimes newest = newestRows.get(ByteBuffer.wrap(key));
    if ((newest == null || times.eventMicros() >= newest.eventMicros())
        && (hasCreatedTime || hasMicros(times.eventMicros()))) {
      putRow(key, times);
    }
  }

  /** Notes that rows up to {@code eventMicros} may be saved, although this tracker lacks them. */
  void markEvicted(long eventMicros) {
    if (hasMicros(eventMicros)) {
      maxEvictedMicros = Math.max(maxEvictedMicros, eventMicros);
    }
  }

  /** Returns what the next process must pass to {@link #markEvicted}, or 0. */
  long getMaxEventMicros() {
    return Math.max(maxEventMicros, maxEvictedMicros);
  }

  private void putRow(byte[] key, RowTimes times) {
    if (hasMicros(times.eventMicros())) {
      maxEventMicros = Math.max(maxEventMicros, times.eventMicros());
    }
    orderedKeys.remove(ByteBuffer.wrap(key));
    if (newestRows.putLast(ByteBuffer.wrap(key), times) == null) {
      byteCount += key.length + ENTRY_BYTES;
    }
    while (byteCount > MAX_BYTES) {
      Map.Entry<ByteBuffer, RowTimes> eldest = newestRows.pollFirstEntry();
      byteCount -= eldest.getKey().capacity() + ENTRY_BYTES;
      orderedKeys.remove(eldest.getKey());
      markEvicted(eldest.getValue().eventMicros());
    }
  }

  private static boolean isInRestOfMillisecond(RowTimes row, RowTimes delete) {
    return row.eventMicros() >= delete.eventMicros()
        && row.eventMicros() <= roundUp(delete.eventMicros());
  }

  private static boolean hasMicros(long timeMicros) {
    return timeMicros % MICROS_PER_MILLI != 0;
  }

  /** Returns the last microsecond of the millisecond of {@code timeMicros}. */
  static long roundUp(long timeMicros) {
    return timeMicros - Math.floorMod(timeMicros, MICROS_PER_MILLI) + MICROS_PER_MILLI - 1;
  }
}
