package dev.genlock.core.row;

import java.util.Arrays;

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
   * Returns the time by which the row is ordered. It is the event time unless a trailer or a {@link
   * StreamOrigin} states another. Offsets order the stream rows of a millisecond, so they all count
   * at its last microsecond, and no floor can lie between two of them.
   */
  public static long getOrderMicros(byte[] row, int offset, int length) {
    long versionMicros = getVersionMicros(row, offset, length);
    // An old correction may have replaced a Kafka record, whose replay has stream origin.
    return LegacyTrailer.isPresent(row, offset)
            && new LegacyTrailer(row, offset, length).isCorrection()
        ? Timestamps.roundUpToEndOfMillisecond(versionMicros)
        : versionMicros;
  }

  /**
   * Returns the time that assigns a stored row to data versions: the order time, except that a
   * correction with a {@link LegacyTrailer} stays in the version in which its release put it.
   */
  public static long getVersionMicros(byte[] row, int offset, int length) {
    if (LegacyTrailer.isPresent(row, offset)) {
      LegacyTrailer trailer = new LegacyTrailer(row, offset, length);
      if (trailer.isCorrection()) {
        return trailer.getBarrierMicros();
      }
    } else if (isPresent(row, offset)) {
      return LittleEndian.getLong(row, offset + getValueLength(row, offset, length));
    }
    long micros = StreamOrigin.getOrderMicros(row, offset, length);
    return StreamOrigin.isPresent(row, offset)
        ? Timestamps.roundUpToEndOfMillisecond(micros)
        : micros;
  }

  /**
   * Returns the time by which the row expires: the order time, or the latest revoked time of a
   * {@link LegacyTrailer}, whose replay the row must go on rejecting.
   */
  public static long getExpiryMicros(byte[] row, int offset, int length) {
    long orderMicros = getOrderMicros(row, offset, length);
    return LegacyTrailer.isPresent(row, offset)
        ? new LegacyTrailer(row, offset, length)
            .streamRevokedTimes()
            .map(Timestamps::roundUpToEndOfMillisecond)
            .reduce(orderMicros, Math::max)
        : orderMicros;
  }

  /** Returns the correction number, or 0 if the row is no correction. */
  public static long getCorrectionNumber(byte[] row, int offset, int length) {
    if (LegacyTrailer.isPresent(row, offset)) {
      LegacyTrailer trailer = new LegacyTrailer(row, offset, length);
      return trailer.isCorrection() ? trailer.getEpoch() : 0;
    }
    return isPresent(row, offset)
        ? LittleEndian.getLong(row, offset + getValueLength(row, offset, length) + Long.BYTES)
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
    return LegacyTrailer.isPresent(row, offset)
        ? new LegacyTrailer(row, offset, length).getEpoch() >= erasureEpoch
        : isPresent(row, offset);
  }

  /** Returns a copy of a row in which the given trailer replaces any other. */
  public static byte[] setTrailer(
      byte[] row, int offset, int length, long orderMicros, long correctionNumber) {
    return replaceTrailer(
        row, offset, length, RowHeader.TRAILER_FLAG, orderMicros, correctionNumber);
  }

  /** Returns a copy of a row whose trailer consists of {@code fields}, under {@code flag}. */
  static byte[] replaceTrailer(byte[] row, int offset, int length, int flag, long... fields) {
    int valueLength = getValueLength(row, offset, length);
    int end = DerivedColumns.getSourceLength(row, offset, length);
    int size = fields.length * Long.BYTES;
    byte[] result = new byte[valueLength + size + length - end];
    System.arraycopy(row, offset, result, 0, valueLength);
    result[RowHeader.FLAGS_OFFSET] = (byte) ((result[RowHeader.FLAGS_OFFSET] & ~ALL_FLAGS) | flag);
    for (int i = 0; i < fields.length; i++) {
      LittleEndian.putLong(result, valueLength + i * Long.BYTES, fields[i]);
    }
    System.arraycopy(row, offset + end, result, valueLength + size, length - end);
    return result;
  }

  /** Returns a copy of {@code target} with the trailer of {@code row}, which must have one. */
  static byte[] copyTrailer(byte[] row, int offset, int length, byte[] target, int targetLength) {
    long[] fields = new long[getSize(row, offset) / Long.BYTES];
    int start = offset + getValueLength(row, offset, length);
    Arrays.setAll(fields, i -> LittleEndian.getLong(row, start + i * Long.BYTES));
    return replaceTrailer(
        target, 0, targetLength, row[offset + RowHeader.FLAGS_OFFSET] & ALL_FLAGS, fields);
  }

  /**
   * Returns a tombstone that has the row's position and revoked times, without its event time and
   * created time. Reads treat it as an absent row.
   */
  public static byte[] convertToPlaceholder(byte[] row, int offset, int length) {
    byte[] header = createFirstTombstone(RowHeader.getTag(row, offset));
    if (StreamOrigin.isPresent(row, offset)) {
      header =
          StreamOrigin.markRow(
              header,
              header.length,
              StreamOrigin.getTieValue(row, offset, length),
              StreamOrigin.getRecordOffset(row, offset));
    }
    return LegacyTrailer.isPresent(row, offset)
        ? copyTrailer(row, offset, length, header, header.length)
        : setTrailer(
            header,
            0,
            header.length,
            getOrderMicros(row, offset, length),
            getCorrectionNumber(row, offset, length));
  }

  /** Returns a tombstone that precedes every row of its key. */
  public static byte[] createFirstTombstone(int tag) {
    byte[] header = new byte[RowHeader.SOURCE_HEADER_SIZE];
    LittleEndian.putInt(header, RowHeader.TAG_OFFSET, tag);
    LittleEndian.putLong(header, RowHeader.EVENT_TIME_OFFSET, Timestamps.MIN_MICROS);
    header[RowHeader.FLAGS_OFFSET] = RowHeader.TOMBSTONE_FLAG | RowHeader.SOURCE_FLAG;
    LittleEndian.putLong(header, RowHeader.CREATED_TIME_OFFSET, Timestamps.MIN_MICROS);
    return header;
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
          (byte)
              (LegacyTrailer.isPresent(row, offset)
                  ? RowHeader.LEGACY_TRAILER_FLAG
                  : RowHeader.TRAILER_FLAG);
    }
    return result;
  }

  private static int getSize(byte[] row, int offset) {
    if (!isPresent(row, offset)) {
      return 0;
    }
    return LegacyTrailer.isPresent(row, offset) ? LegacyTrailer.SIZE : SIZE;
  }
}
