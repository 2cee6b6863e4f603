package dev.genlock.ingest.kafka;

import dev.genlock.protocol.admin.CreatedTimeBase;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The position in one partition, and the created times of its records.
 *
 * <p>A created time is a base plus one microsecond for each offset, and the base rises just enough
 * to keep it at or after the record's timestamp. So a later offset has a later created time, and a
 * replay computes the same times, or earlier ones if records were removed. Checkpoints hold bases,
 * because the record that set one can be removed. See journal/kafka-ordering.md.
 */
final class PartitionCursor {
  private static final long MICROS_PER_MILLI = 1000;

  private final String name;
  private final NavigableMap<Long, Long> laterBases = new TreeMap<>();
  private long nextOffset;
  private long baseMicros;
  private long endOffset;
  private long startOffset;
  private boolean beforeFirstRow;

  /** {@code name} identifies the partition in checkpoints. */
  PartitionCursor(String name, long nextOffset, List<CreatedTimeBase> savedBases) {
    this.name = name;
    savedBases.forEach(base -> laterBases.merge(base.position(), base.baseMicros(), Math::max));
    advanceTo(nextOffset);
  }

  String getName() {
    return name;
  }

  long getNextOffset() {
    return nextOffset;
  }

  /** Returns the base at the next offset, and those that were saved for later offsets. */
  List<CreatedTimeBase> getBases() {
    List<CreatedTimeBase> bases = new ArrayList<>();
    bases.add(new CreatedTimeBase(name, nextOffset, baseMicros));
    laterBases.forEach((offset, micros) -> bases.add(new CreatedTimeBase(name, offset, micros)));
    return bases;
  }

  /** Returns the offset from which no record was passed over. */
  long getStartOffset() {
    return startOffset;
  }

  void setStartOffset(long offset) {
    startOffset = offset;
    beforeFirstRow = offset >= nextOffset;
  }

  /** Passes over the records before {@code offset}, unless the first row has been read. */
  boolean tryMoveStart(long offset) {
    if (beforeFirstRow) {
      startOffset = Math.max(startOffset, offset);
    }
    return beforeFirstRow;
  }

  void markFirstRow() {
    beforeFirstRow = false;
  }

  void setEndOffset(long endOffset) {
    this.endOffset = endOffset;
  }

  void advanceTo(long offset) {
    nextOffset = Math.max(nextOffset, offset);
    while (!laterBases.isEmpty() && laterBases.firstKey() <= nextOffset) {
      baseMicros = Math.max(baseMicros, laterBases.pollFirstEntry().getValue());
    }
  }

  /**
   * Must be called in offset order. A timestamp after {@code maxCreatedMicros} is returned as it
   * is, so that its record is rejected, and has no effect on later records.
   */
  long assignCreatedMicros(long offset, long timestampMillis, long maxCreatedMicros) {
    advanceTo(offset);
    long timestampMicros =
        Math.clamp(timestampMillis, 0, Long.MAX_VALUE / MICROS_PER_MILLI) * MICROS_PER_MILLI;
    if (timestampMicros > maxCreatedMicros) {
      return timestampMicros;
    }
    raiseBase(offset, timestampMicros, maxCreatedMicros);
    return baseMicros + offset;
  }

  /** Gives {@code offset} at least {@code createdMicros}, if the rest of the log stays in range. */
  void raiseBase(long offset, long createdMicros, long maxCreatedMicros) {
    long maxBaseMicros = maxCreatedMicros - Math.max(offset, endOffset);
    baseMicros = Math.max(baseMicros, Math.min(createdMicros - offset, maxBaseMicros));
  }
}
