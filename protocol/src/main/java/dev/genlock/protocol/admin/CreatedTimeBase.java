package dev.genlock.protocol.admin;

/**
 * A lower bound on the created times of a stream: each record of {@code partition} from {@code
 * position} on has at least {@code baseMicros} plus its own position.
 */
public record CreatedTimeBase(String partition, long position, long baseMicros) {
  /** A negative base bounds nothing, and serves as a marker. This is the number of one kind. */
  public static final int UNSAVED_MARKER_NUMBER = 4;

  /** The marker of rejected records, which concerns only the writer that saved it. */
  public static final int REJECTION_MARKER_NUMBER = 6;

  /** The limit on the bases of one checkpoint. */
  public static final int MAX_COUNT = 16_384;

  /**
   * The marker of a time in microseconds before which a writer may lack skipped or passed-over
   * records.
   */
  public static final int COMPLETE_SINCE_MARKER_NUMBER = 7;

  /** Likewise, for the records that the broker had deleted at the writer's first start. */
  public static final int DELETED_UNTIL_MARKER_NUMBER = 9;

  /** The marker of a time before which compaction may have removed deletes of a first backlog. */
  public static final int DELETES_SINCE_MARKER_NUMBER = 10;

  /** The marker of the backlog in which a new writer needs no compacted deletes. */
  public static final int FIRST_START_MARKER_NUMBER = 1;

  /** The low bits of a marker's negated base are its number, and the others its value. */
  public static final int MARKER_NUMBER_BIT_COUNT = 4;

  public boolean hasMarkerNumber(int number) {
    return baseMicros < 0 && (-baseMicros & ((1 << MARKER_NUMBER_BIT_COUNT) - 1)) == number;
  }

  /** Returns whether this is a marker that would mislead any writer but the one that saved it. */
  public boolean concernsOnlyItsWriter() {
    return hasMarkerNumber(FIRST_START_MARKER_NUMBER)
        || hasMarkerNumber(REJECTION_MARKER_NUMBER)
        || hasMarkerNumber(DELETES_SINCE_MARKER_NUMBER)
        || datesWriterStart();
  }

  /** Returns whether this marker bounds the times of some records before its writer's start. */
  public boolean datesWriterStart() {
    return hasMarkerNumber(COMPLETE_SINCE_MARKER_NUMBER)
        || hasMarkerNumber(DELETED_UNTIL_MARKER_NUMBER);
  }

  public long decodeMarkerValue() {
    return -baseMicros >> MARKER_NUMBER_BIT_COUNT;
  }

  /** Returns the marker that rows after {@code position} may be saved without their bases. */
  public static CreatedTimeBase createUnsavedMarker(String partition, long position) {
    return new CreatedTimeBase(partition, position, -UNSAVED_MARKER_NUMBER);
  }
}
