package dev.genlock.aggregate;

import java.util.Arrays;

/**
 * Consecutive events of one key in one array, from the newest to the oldest. Each is a source row
 * with its derived columns, followed by its id. One thread uses it.
 */
public final class EventBlock {
  public static final int MAX_EVENT_COUNT = 64;

  // By event.
  final long[] timesMicros = new long[MAX_EVENT_COUNT];
  final int[] rowOffsets = new int[MAX_EVENT_COUNT];
  final int[] rowLengths = new int[MAX_EVENT_COUNT];
  final int[] idLengths = new int[MAX_EVENT_COUNT];

  /** The temporary memory of a scan, which the readers of all views thus share. */
  final InputBatch inputs = new InputBatch();

  byte[] bytes = {};
  int eventCount;

  public void clear() {
    eventCount = 0;
  }

  public boolean isEmpty() {
    return eventCount == 0;
  }

  /** Returns the array of the events, with its content and at least {@code byteCount} bytes. */
  public byte[] reserveBytes(int byteCount) {
    if (byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, byteCount + byteCount / 2);
    }
    return bytes;
  }

  /** Adds an event that is in the array, followed by at least 8 bytes. */
  public void addEvent(long timeMicros, int rowOffset, int rowLength, int idLength) {
    int index = eventCount++;
    timesMicros[index] = timeMicros;
    rowOffsets[index] = rowOffset;
    rowLengths[index] = rowLength;
    idLengths[index] = idLength;
  }

  /** Returns the first index from {@code start} on whose event precedes {@code timeMicros}. */
  int findOlderEvent(int start, long timeMicros) {
    int index = start;
    while (index < eventCount && timesMicros[index] >= timeMicros) {
      index++;
    }
    return index;
  }

  /** Gives {@code event} the time and the id of the event at {@code index}. */
  void fillIdentity(int index, Event event) {
    event.setIdentity(
        timesMicros[index], bytes, rowOffsets[index] + rowLengths[index], idLengths[index]);
  }
}
