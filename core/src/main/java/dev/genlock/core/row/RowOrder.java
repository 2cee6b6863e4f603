package dev.genlock.core.row;

import java.util.Arrays;

/**
 * The total order of one key's source rows: event time, created time, then unsigned bytes. The
 * greatest row wins, so writes commute. With equal times a tombstone is the greatest. {@link
 * DerivedColumns} do not count.
 *
 * <p>A correction takes the position of the row that it replaced, just above it: see {@link
 * RowTrailer}.
 */
public final class RowOrder {
  private RowOrder() {}

  /** Returns a negative number, zero or a positive number as {@code a} is older, equal or newer. */
  public static int compare(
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
    if (order == 0) {
      order = Boolean.compare(RowHeader.isTombstone(a, aOffset), RowHeader.isTombstone(b, bOffset));
    }
    if (order == 0) {
      // Equal values have equal lengths, so a trailer decides only between equal values.
      int valueOffset = RowHeader.FLAGS_OFFSET + 1;
      order =
          Arrays.compareUnsigned(
              a,
              aOffset + valueOffset,
              DerivedColumns.getStart(a, aOffset, aLength),
              b,
              bOffset + valueOffset,
              DerivedColumns.getStart(b, bOffset, bLength));
    }
    return order;
  }

  /** Returns the epoch of the correction that gives the row its position, or 0. */
  private static long getBarrierEpoch(byte[] row, int offset, int length) {
    return RowTrailer.getBarrierMicros(row, offset, length)
            >= RowHeader.getEventTimeMicros(row, offset)
        ? RowTrailer.getEpoch(row, offset, length)
        : 0;
  }
}
