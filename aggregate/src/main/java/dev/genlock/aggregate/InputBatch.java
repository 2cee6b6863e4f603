package dev.genlock.aggregate;

/**
 * The inputs of a range of an {@link EventBlock}: the rows that hold those of all features, and one
 * feature's as a column, which a {@link WordKernel} adds in one loop.
 */
final class InputBatch {
  /** The block's own array, or {@link #projectedRows}. */
  byte[] rows = {};

  /** The offset in {@link #rows} for each index of the block. */
  final int[] rowOffsets = new int[EventBlock.MAX_EVENT_COUNT];

  byte[] projectedRows = {};

  /** The {@link Value#code} of each input that is not skipped. Variable-length inputs have none. */
  final long[] codes = new long[EventBlock.MAX_EVENT_COUNT];

  int inputCount;
  long minCode;
  long maxCode;

  /** The greatest magnitude of an {@link Event#number}, or NaN if one is NaN. */
  double maxMagnitude;
}
