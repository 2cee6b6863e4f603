package dev.genlock.core.row;

import java.util.Arrays;

/**
 * The fields that store nodes append to the source rows of a key that was corrected or erased, or
 * has several rows that are dated in the future. {@link RowHeader#TRAILER_FLAG} announces them.
 * Writers never send them, and views ignore them.
 *
 * <pre>
 * long  epoch of the newest correction or erasure that preceded the row
 * long  barrier time: the row is ordered as if it were dated no earlier
 * long  correction time: later rows dated between it and the replay time compete with this one
 * long  replay time: no row that this one superseded while that was dated in the future is earlier
 * </pre>
 *
 * A row without a trailer has the epoch 0, the replay time {@code Long.MAX_VALUE}, and the other
 * times {@code Long.MIN_VALUE}.
 */
public final class RowTrailer {
  public static final int SIZE = 4 * Long.BYTES;

  private RowTrailer() {}

  public static boolean isPresent(byte[] row, int offset) {
    return (row[offset + RowHeader.FLAGS_OFFSET] & RowHeader.TRAILER_FLAG) != 0;
  }

  /** Returns the length of the row without its trailer and derived columns. */
  public static int getValueLength(byte[] row, int offset, int length) {
    return DerivedColumns.getSourceLength(row, offset, length)
        - (isPresent(row, offset) ? SIZE : 0);
  }

  public static long getEpoch(byte[] row, int offset, int length) {
    return getField(row, offset, length, 0, 0);
  }

  public static long getBarrierMicros(byte[] row, int offset, int length) {
    return getField(row, offset, length, 1, Long.MIN_VALUE);
  }

  public static long getCorrectionMicros(byte[] row, int offset, int length) {
    return getField(row, offset, length, 2, Long.MIN_VALUE);
  }

  public static long getReplayMicros(byte[] row, int offset, int length) {
    return Long.MAX_VALUE - Long.reverseBytes(getField(row, offset, length, 3, 0));
  }

  /** Returns a copy of a row with another replay time. An earlier time makes the row greater. */
  public static byte[] setReplayMicros(byte[] row, int offset, int length, long replayMicros) {
    byte[] result =
        isPresent(row, offset)
            ? Arrays.copyOfRange(row, offset, offset + length)
            : addTrailer(row, offset, length, 0, Long.MIN_VALUE, Long.MIN_VALUE);
    int fieldOffset = getValueLength(result, 0, result.length) + 3 * Long.BYTES;
    LittleEndian.putLong(result, fieldOffset, Long.reverseBytes(Long.MAX_VALUE - replayMicros));
    return result;
  }

  /** Returns the time by which the row is ordered, assigned to a data version and expired. */
  public static long getOrderMicros(byte[] row, int offset, int length) {
    return Math.max(
        RowHeader.getEventTimeMicros(row, offset), getBarrierMicros(row, offset, length));
  }

  /** Returns a copy of a row that has no trailer, with one. */
  public static byte[] addTrailer(
      byte[] row, int offset, int length, long epoch, long barrierMicros, long correctionMicros) {
    byte[] result = new byte[length + SIZE];
    int end = DerivedColumns.getSourceLength(row, offset, length);
    System.arraycopy(row, offset, result, 0, end);
    result[RowHeader.FLAGS_OFFSET] |= RowHeader.TRAILER_FLAG;
    LittleEndian.putLong(result, end, epoch);
    LittleEndian.putLong(result, end + Long.BYTES, barrierMicros);
    LittleEndian.putLong(result, end + 2 * Long.BYTES, correctionMicros);
    System.arraycopy(row, offset + end, result, end + SIZE, length - end);
    return result;
  }

  /** Returns a copy of an untrusted row without its trailer, if it is long enough to have one. */
  public static byte[] removeTrailer(byte[] row, int offset, int length) {
    boolean hasTrailer = length >= RowHeader.SOURCE_HEADER_SIZE + SIZE && isPresent(row, offset);
    byte[] result = new byte[hasTrailer ? length - SIZE : length];
    System.arraycopy(row, offset, result, 0, result.length);
    if (hasTrailer) {
      result[RowHeader.FLAGS_OFFSET] ^= RowHeader.TRAILER_FLAG;
    }
    return result;
  }

  private static long getField(byte[] row, int offset, int length, int index, long absentValue) {
    return isPresent(row, offset)
        ? LittleEndian.getLong(
            row, offset + getValueLength(row, offset, length) + index * Long.BYTES)
        : absentValue;
  }
}
