package dev.genlock.ingest.kafka;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Orders a record without a value, whose timestamp has only milliseconds, by offset among the rows
 * of its key within that millisecond. Not thread-safe.
 *
 * <p>The delete takes the event time of the row before it. If that row may have been evicted, it
 * takes the millisecond's last microsecond, and so do the rows that follow it in that millisecond.
 * See journal/bug-delete-in-same-millisecond-is-lost.md.
 */
final class DeleteOrderTracker {
  private static final long MICROS_PER_MILLI = 1000;
  private static final int MAX_BYTES = 16 << 20;

  /** Approximates the heap that the map takes for each key. */
  private static final int ENTRY_BYTES = 180;

  record RowTimes(long eventMicros, long createdMicros) {}

  private record Entry(RowTimes times, boolean isRoundedUp) {}

  private final SequencedMap<ByteBuffer, Entry> newestRows = new LinkedHashMap<>();
  private long byteCount;
  private long maxEventMicros;
  private long maxEvictedMicros = Long.MIN_VALUE;

  /** Returns the times with which a delete of {@code key} is saved. */
  RowTimes orderDelete(byte[] key, RowTimes times) {
    long startMicros = times.eventMicros();
    long endMicros = roundUp(startMicros);
    Entry newest = newestRows.get(ByteBuffer.wrap(key));
    if (newest == null || newest.times().eventMicros() < startMicros) {
      if (startMicros > maxEvictedMicros) {
        return times;
      }
      RowTimes rounded = new RowTimes(endMicros, times.createdMicros());
      putEntry(key, new Entry(rounded, true));
      return rounded;
    }
    RowTimes row = newest.times();
    return row.eventMicros() > endMicros
        ? times
        : new RowTimes(
            row.eventMicros(),
            Math.max(times.createdMicros(), Math.min(row.createdMicros(), endMicros)));
  }

  /** Returns the times with which a row is saved. {@code hasCreatedTime} means its own field. */
  RowTimes orderRow(byte[] key, RowTimes times, boolean hasCreatedTime) {
    Entry newest = newestRows.get(ByteBuffer.wrap(key));
    long newestMicros = newest == null ? Long.MIN_VALUE : newest.times().eventMicros();
    if (newest != null && newest.isRoundedUp() && newestMicros == roundUp(times.eventMicros())) {
      RowTimes rounded = new RowTimes(newestMicros, times.createdMicros());
      putEntry(key, new Entry(rounded, true));
      return rounded;
    }
    if (times.eventMicros() >= newestMicros && (hasCreatedTime || hasMicros(times.eventMicros()))) {
      putEntry(key, new Entry(times, false));
    }
    return times;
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

  private void putEntry(byte[] key, Entry entry) {
    if (hasMicros(entry.times().eventMicros())) {
      maxEventMicros = Math.max(maxEventMicros, entry.times().eventMicros());
    }
    if (newestRows.putLast(ByteBuffer.wrap(key), entry) == null) {
      byteCount += key.length + ENTRY_BYTES;
    }
    while (byteCount > MAX_BYTES) {
      Map.Entry<ByteBuffer, Entry> eldest = newestRows.pollFirstEntry();
      byteCount -= eldest.getKey().capacity() + ENTRY_BYTES;
      markEvicted(eldest.getValue().times().eventMicros());
    }
  }

  private static boolean hasMicros(long timeMicros) {
    return timeMicros % MICROS_PER_MILLI != 0;
  }

  private static long roundUp(long timeMicros) {
    return timeMicros - Math.floorMod(timeMicros, MICROS_PER_MILLI) + MICROS_PER_MILLI - 1;
  }
}
