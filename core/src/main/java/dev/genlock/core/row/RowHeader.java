package dev.genlock.core.row;

/**
 * The fields at the start of every row, which can be read without its {@link RowLayout}.
 *
 * <pre>
 * offset 0   int   tag: the first 4 bytes of the generation's fingerprint
 * offset 4   long  event time, in microseconds
 * offset 12  byte  flags: 1 = tombstone, 2 = source row, 4 = has a {@link LegacyTrailer},
 *                  8 = ends with {@link DerivedColumns}, 16 = see {@link #LEGACY_STATED_TIME_FLAG},
 *                  32 = has a {@link StreamOrigin}, 64 = has a {@link RowTrailer},
 *                  128 = see {@link #SNAPSHOT_TIME_FLAG}
 * offset 13  long  created time, in microseconds; source rows only. A row of stream origin has its
 *                  offset here.
 * </pre>
 */
public final class RowHeader {
  public static final int TAG_OFFSET = 0;
  public static final int EVENT_TIME_OFFSET = 4;
  public static final int FLAGS_OFFSET = 12;
  public static final int CREATED_TIME_OFFSET = 13;
  public static final int GENERATION_HEADER_SIZE = 13;
  public static final int SOURCE_HEADER_SIZE = 21;
  public static final int TOMBSTONE_FLAG = 1;
  public static final int SOURCE_FLAG = 2;
  public static final int LEGACY_TRAILER_FLAG = 4;
  public static final int DERIVED_FLAG = 8;

  /**
   * Set by the ingest node of release 0.3.0, which appended an unused long to the values of such a
   * row, and of some tombstones.
   */
  static final int LEGACY_STATED_TIME_FLAG = 16;

  public static final int STREAM_FLAG = 32;
  public static final int TRAILER_FLAG = 64;

  /**
   * The event time of this row of stream origin is when a snapshot read it. Its values may be of
   * any age, so every erasure of its key covers it.
   */
  public static final int SNAPSHOT_TIME_FLAG = 128;

  private RowHeader() {}

  public static boolean hasSnapshotTime(byte[] row, int offset) {
    return (row[offset + FLAGS_OFFSET] & SNAPSHOT_TIME_FLAG) != 0;
  }

  public static int getTag(byte[] row, int offset) {
    return LittleEndian.getInt(row, offset + TAG_OFFSET);
  }

  public static long getEventTimeMicros(byte[] row, int offset) {
    return LittleEndian.getLong(row, offset + EVENT_TIME_OFFSET);
  }

  /** Returns the created time, or 0 for a generation row or a row of stream origin. */
  public static long getCreatedTimeMicros(byte[] row, int offset) {
    return (row[offset + FLAGS_OFFSET] & (SOURCE_FLAG | STREAM_FLAG)) == SOURCE_FLAG
        ? LittleEndian.getLong(row, offset + CREATED_TIME_OFFSET)
        : 0;
  }

  /** Returns whether the row is a delete. A tombstone has no values. */
  public static boolean isTombstone(byte[] row, int offset) {
    return (row[offset + FLAGS_OFFSET] & TOMBSTONE_FLAG) != 0;
  }
}
