package dev.genlock.core.row;

import java.util.Arrays;

/**
 * The total order of one key's source rows: event time, created time, then unsigned bytes. The
 * greatest row wins, so writes commute. With equal times a tombstone is the greatest.
 */
public final class RowOrder {
  private RowOrder() {}

  /** Returns a negative number, zero or a positive number as {@code a} is older, equal or newer. */
  public static int compare(
      byte[] a, int aOffset, int aLength, byte[] b, int bOffset, int bLength) {
    int order =
        Long.compare(
            RowHeader.getEventTimeMicros(a, aOffset), RowHeader.getEventTimeMicros(b, bOffset));
    if (order == 0) {
      order =
          Long.compare(
              RowHeader.getCreatedTimeMicros(a, aOffset),
              RowHeader.getCreatedTimeMicros(b, bOffset));
    }
    if (order == 0) {
      order = Arrays.compareUnsigned(a, aOffset, aOffset + aLength, b, bOffset, bOffset + bLength);
    }
    return order;
  }
}
