package dev.genlock.core.row;

/**
 * The fields that follow the values of a source row whose {@link RowPosition} is not determined by
 * its header: a correction, or what an erasure leaves of one. {@link RowHeader#TRAILER_FLAG}
 * announces them, and views ignore them.
 *
 * <pre>
 * long  order time
 * long  correction number, or 0
 * </pre>
 *
 * Every method also accepts a row with a {@link LegacyTrailer}.
 */
public final class RowTrailer {
  public static final int SIZE = 2 * Long.BYTES;

  /** The size of the largest trailer of any release. */
  public static final int MAX_SIZE = LegacyTrailer.SIZE;

  private static final int ALL_FLAGS = RowHeader.TRAILER_FLAG | RowHeader.LEGACY_TRAILER_FLAG;

  private RowTrailer() {}

  public static boolean isPresent(byte[] row, int offset) {
    return (row[offset + RowHeader.FLAGS_OFFSET] & ALL_FLAGS) != 0;
  }

  /** Returns the length of the row without its trailer and derived columns. */
  public static int getValueLength(byte[] row, int offset, int length) {
    return DerivedColumns.getSourceLength(row, offset, length) - getSize(row, offset);
  }

  /**
   * Returns the time by which the row is ordered and expires. It is the event time unless a trailer
   * or a {@link StreamOrigin} states another. Offsets order the stream rows of a millisecond, so
   * they all count at its last microsecond, and no floor can lie between two of them.
   */
  public static long getOrderMicros(byte[] row, int offset, int length) {
    if (!isPresent(row, offset)) {
      long micros = StreamOrigin.getOrderMicros(row, offset, length);
      return StreamOrigin.isPresent(row, offset)
          ? Timestamps.roundUpToEndOfMillisecond(micros)
          : micros;
    }
    int start = offset + getValueLength(row, offset, length);
    if (!isLegacy(row, offset)) {
      return LittleEndian.getLong(row, start);
    }
    // An old correction may have replaced a Kafka record, whose replay has stream origin.
    long barrierMicros = LegacyTrailer.getBarrierMicros(row, start);
    long eventMicros = RowHeader.getEventTimeMicros(row, offset);
    return barrierMicros >= eventMicros
        ? Timestamps.roundUpToEndOfMillisecond(barrierMicros)
        : eventMicros;
  }

  /**
   * Returns the time that assigns a stored row to data versions: the order time, without the
   * revoked times of a {@link LegacyTrailer}. Loaded rows hold those too, and must not pass for
   * written ones.
   */
  public static long getVersionMicros(byte[] row, int offset, int length) {
    return isLegacy(row, offset)
        ? Math.max(
            RowHeader.getEventTimeMicros(row, offset),
            LegacyTrailer.getOwnBarrierMicros(row, offset + getValueLength(row, offset, length)))
        : getOrderMicros(row, offset, length);
  }

  /** Returns the correction number, or 0 if the row is no correction. */
  public static long getCorrectionNumber(byte[] row, int offset, int length) {
    if (!isPresent(row, offset)) {
      return 0;
    }
    int start = offset + getValueLength(row, offset, length);
    if (!isLegacy(row, offset)) {
      return LittleEndian.getLong(row, start + Long.BYTES);
    }
    return LegacyTrailer.getBarrierMicros(row, start) >= RowHeader.getEventTimeMicros(row, offset)
        ? LegacyTrailer.getEpoch(row, start)
        : 0;
  }

  public static boolean isCorrection(byte[] row, int offset, int length) {
    return getCorrectionNumber(row, offset, length) > 0;
  }

  /**
   * Returns whether the trailer shows that the row was written after the erasure that release 0.2.0
   * recorded at {@code erasureEpoch}. Every trailer of the current format does.
   */
  public static boolean followsLegacyErasure(
      byte[] row, int offset, int length, long erasureEpoch) {
    return isLegacy(row, offset)
        ? LegacyTrailer.getEpoch(row, offset + getValueLength(row, offset, length)) >= erasureEpoch
        : isPresent(row, offset);
  }

  /** Returns a copy of a row in which the given trailer replaces any other. */
  public static byte[] setTrailer(
      byte[] row, int offset, int length, long orderMicros, long correctionNumber) {
    int valueLength = getValueLength(row, offset, length);
    int end = DerivedColumns.getSourceLength(row, offset, length);
    byte[] result = new byte[valueLength + SIZE + length - end];
    System.arraycopy(row, offset, result, 0, valueLength);
    result[RowHeader.FLAGS_OFFSET] =
        (byte) ((result[RowHeader.FLAGS_OFFSET] & ~ALL_FLAGS) | RowHeader.TRAILER_FLAG);
    LittleEndian.putLong(result, valueLength, orderMicros);
    LittleEndian.putLong(result, valueLength + Long.BYTES, correctionNumber);
    System.arraycopy(row, offset + end, result, valueLength + SIZE, length - end);
    return result;
  }

  /**
   * Returns a tombstone that has the row's position, without its event time and created time. Reads
   * treat it as an absent row.
   */
  public static byte[] convertToPlaceholder(byte[] row, int offset, int length) {
    byte[] header = new byte[RowHeader.SOURCE_HEADER_SIZE];
    LittleEndian.putInt(header, RowHeader.TAG_OFFSET, RowHeader.getTag(row, offset));
    LittleEndian.putLong(header, RowHeader.EVENT_TIME_OFFSET, Timestamps.MIN_MICROS);
    header[RowHeader.FLAGS_OFFSET] = RowHeader.TOMBSTONE_FLAG | RowHeader.SOURCE_FLAG;
    LittleEndian.putLong(header, RowHeader.CREATED_TIME_OFFSET, Timestamps.MIN_MICROS);
    if (StreamOrigin.isPresent(row, offset)) {
      header =
          StreamOrigin.markRow(
              header,
              header.length,
              StreamOrigin.getTieValue(row, offset, length),
              StreamOrigin.getRecordOffset(row, offset));
    }
    return setTrailer(
        header,
        0,
        header.length,
        getOrderMicros(row, offset, length),
        getCorrectionNumber(row, offset, length));
  }

  public static boolean isPlaceholder(byte[] row, int offset) {
    return isPresent(row, offset)
        && RowHeader.isTombstone(row, offset)
        && RowHeader.getEventTimeMicros(row, offset) == Timestamps.MIN_MICROS
        && (StreamOrigin.isPresent(row, offset)
            || RowHeader.getCreatedTimeMicros(row, offset) == Timestamps.MIN_MICROS);
  }

  /** Returns a copy of an untrusted row without its trailer, if it is long enough to have one. */
  public static byte[] removeTrailer(byte[] row, int offset, int length) {
    int size = length < RowHeader.SOURCE_HEADER_SIZE ? 0 : getSize(row, offset);
    boolean hasTrailer = size > 0 && length >= RowHeader.SOURCE_HEADER_SIZE + size;
    byte[] result = new byte[hasTrailer ? length - size : length];
    System.arraycopy(row, offset, result, 0, result.length);
    if (hasTrailer) {
      result[RowHeader.FLAGS_OFFSET] ^=
          (byte) (isLegacy(row, offset) ? RowHeader.LEGACY_TRAILER_FLAG : RowHeader.TRAILER_FLAG);
    }
    return result;
  }

  private static int getSize(byte[] row, int offset) {
    if (!isPresent(row, offset)) {
      return 0;
    }
    return isLegacy(row, offset) ? LegacyTrailer.SIZE : SIZE;
  }

  private static boolean isLegacy(byte[] row, int offset) {
    return (row[offset + RowHeader.FLAGS_OFFSET] & RowHeader.LEGACY_TRAILER_FLAG) != 0;
  }
}
