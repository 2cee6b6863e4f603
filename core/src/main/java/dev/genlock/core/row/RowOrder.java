package dev.genlock.core.row;

import java.util.Arrays;

/**
 * The total order of one key's source rows: event time, created time, then unsigned bytes. The
 * greatest row wins, so writes commute. With equal times a tombstone is the greatest. {@link
 * DerivedColumns} do not count.
 *
 * <p>A correction takes the position of the row that it replaced, just above it. If that is in the
 * future, it takes the present position and {@linkplain #isRevoked revokes} the row.
 */
public final class RowOrder {
  private RowOrder() {}

  /** Returns a negative number, zero or a positive number as {@code a} is older, equal or newer. */
  public static int compare(
      byte[] a, int aOffset, int aLength, byte[] b, int bOffset, int bLength) {
    int order = compareHeaders(a, aOffset, aLength, b, bOffset, bLength);
    if (order == 0) {
      order = Boolean.compare(RowHeader.isTombstone(a, aOffset), RowHeader.isTombstone(b, bOffset));
    }
    if (order == 0) {
      int valueOffset = RowHeader.FLAGS_OFFSET + 1;
      order =
          Arrays.compareUnsigned(
              a,
              aOffset + valueOffset,
              aOffset + RowTrailer.getValueLength(a, aOffset, aLength),
              b,
              bOffset + valueOffset,
              bOffset + RowTrailer.getValueLength(b, bOffset, bLength));
    }
    return order;
  }

  /** Like {@link #compare}, but without the tiebreaks by the tombstone flag and by bytes. */
  public static int compareHeaders(
      byte[] a, int aOffset, int aLength, byte[] b, int bOffset, int bLength) {
    int order =
        Long.compare(
            RowTrailer.getOrderMicros(a, aOffset, aLength),
            RowTrailer.getOrderMicros(b, bOffset, bLength));
    if (order == 0) {
      order =
          Long.compare(getBarrierEpoch(a, aOffset, aLength), getBarrierEpoch(b, bOffset, bLength));
    }
    if (order == 0) {
      order =
          Long.compare(
              RowHeader.getEventTimeMicros(a, aOffset), RowHeader.getEventTimeMicros(b, bOffset));
    }
    if (order == 0) {
      order =
          Long.compare(
              RowHeader.getCreatedTimeMicros(a, aOffset),
              RowHeader.getCreatedTimeMicros(b, bOffset));
    }
    return order;
  }

  /** Returns whether the trailer of {@code holder} shows that a correction replaced {@code row}. */
  public static boolean isRevoked(
      byte[] row, int offset, int length, byte[] holder, int holderOffset, int holderLength) {
    return RowTrailer.getEpoch(row, offset, length)
            < RowTrailer.getEpoch(holder, holderOffset, holderLength)
        && RowTrailer.getSupersededTimes(holder, holderOffset, holderLength)
            .contains(RowTrailer.getOrderMicros(row, offset, length));
  }

  /** Returns the epoch of the correction that gives the row its position, or 0. */
  private static long getBarrierEpoch(byte[] row, int offset, int length) {
    return RowTrailer.isCorrection(row, offset, length)
        ? RowTrailer.getEpoch(row, offset, length)
        : 0;
  }
}
