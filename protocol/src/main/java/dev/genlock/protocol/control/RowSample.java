package dev.genlock.protocol.control;

import java.util.List;

/**
 * Rows of a source generation, by which the registry measures the memory that work will need.
 *
 * @param rows a row block from the shards that the node leads
 * @param storedKeyCount how many of the requested keys those shards hold
 */
@SuppressWarnings("ArrayRecordComponent")
public record RowSample(byte[] rows, int storedKeyCount) {
  /** A sample ends with the row that reaches this size. */
  public static final int MAX_BYTES = 1 << 20;

  /** Asks for up to {@code rowCount} rows, and whether {@code keys} are stored. */
  public record Request(int sourceId, int rowCount, List<byte[]> keys) {}
}
