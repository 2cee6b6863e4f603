package dev.genlock.ingest.kafka;

/**
 * The position in one partition, and the created times of its records.
 *
 * <p>A created time is the record's timestamp in milliseconds, plus one microsecond for each offset
 * since the timestamp last changed. So the later of two records of one millisecond wins, and every
 * replay computes the same times, provided that it starts at {@link #getFetchOffset}.
 */
final class PartitionCursor {
  private static final long MICROS_PER_MILLI = 1000;
  private static final long MAX_SEQUENCE = MICROS_PER_MILLI - 1;

  private final String name;
  private long nextOffset;
  private long runTimestampMillis = Long.MIN_VALUE;
  private long runStartOffset;

  /** {@code name} identifies the partition in checkpoints. */
  PartitionCursor(String name, long nextOffset) {
    this.name = name;
    this.nextOffset = nextOffset;
  }

  String getName() {
    return name;
  }

  long getNextOffset() {
    return nextOffset;
  }

  /**
   * Returns where a consumer starts. It reads the records before the position only for timestamps.
   */
  long getFetchOffset(long logStartOffset) {
    return Math.max(logStartOffset, nextOffset - MAX_SEQUENCE);
  }

  void advanceTo(long offset) {
    nextOffset = Math.max(nextOffset, offset);
  }

  /** Must be called for every fetched record, in offset order. */
  long assignCreatedMicros(long offset, long timestampMillis) {
    if (timestampMillis != runTimestampMillis) {
      runTimestampMillis = timestampMillis;
      runStartOffset = offset;
    }
    long boundedMillis = Math.clamp(timestampMillis, 0, Long.MAX_VALUE / MICROS_PER_MILLI - 1);
    return boundedMillis * MICROS_PER_MILLI + Math.min(MAX_SEQUENCE, offset - runStartOffset);
  }
}
