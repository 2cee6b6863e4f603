package dev.genlock.core.row;

import dev.genlock.core.error.GenlockException;
import java.util.Arrays;

/**
 * Builds a row block, the unit of writes, log entries and snapshots. Not thread-safe.
 *
 * <p>A block is a sequence of {@code {int tableId, u16 keyLength, int rowLength, key, row}},
 * little-endian, so two blocks can be concatenated. The enclosing message or file has the version.
 */
public final class RowBlockWriter {
  public static final int ENTRY_HEADER_SIZE = 10;
  public static final int MAX_BLOCK_SIZE = 1 << 30;
  static final int KEY_LENGTH_OFFSET = 4;
  static final int ROW_LENGTH_OFFSET = 6;

  private byte[] buffer;
  private int size;
  private int rowCount;

  public RowBlockWriter() {
    this(256);
  }

  public RowBlockWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  public void append(
      int tableId,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] row,
      int rowOffset,
      int rowLength) {
    long end = (long) size + ENTRY_HEADER_SIZE + keyLength + rowLength;
    if (keyLength > KeyCodec.MAX_KEY_SIZE
        || rowLength > DerivedColumns.MAX_RECORD_SIZE + RowTrailer.MAX_SIZE
        || end > MAX_BLOCK_SIZE) {
      throw GenlockException.limitExceeded(
          "keyLength %d, rowLength %d or block size %d exceeds its limit"
              .formatted(keyLength, rowLength, end));
    }
    if (end > buffer.length) {
      buffer =
          Arrays.copyOf(buffer, (int) Math.min(MAX_BLOCK_SIZE, Math.max(end, 2L * buffer.length)));
    }
    LittleEndian.putInt(buffer, size, tableId);
    LittleEndian.putUnsignedShort(buffer, size + KEY_LENGTH_OFFSET, keyLength);
    LittleEndian.putInt(buffer, size + ROW_LENGTH_OFFSET, rowLength);
    System.arraycopy(key, keyOffset, buffer, size + ENTRY_HEADER_SIZE, keyLength);
    System.arraycopy(row, rowOffset, buffer, size + ENTRY_HEADER_SIZE + keyLength, rowLength);
    size = (int) end;
    rowCount++;
  }

  /** Appends the key and row at the position of {@code row}. */
  public void append(int tableId, RowBlockReader row) {
    append(tableId, row, row.getBuffer(), row.getRowOffset(), row.getRowLength());
  }

  /** Appends the key at the position of {@code key}, with another row. */
  public void append(int tableId, RowBlockReader key, byte[] row, int rowOffset, int rowLength) {
    append(
        tableId,
        key.getBuffer(),
        key.getKeyOffset(),
        key.getKeyLength(),
        row,
        rowOffset,
        rowLength);
  }

  /** Returns a reader of the block, which is valid until the block changes. */
  public RowBlockReader createReader() {
    return new RowBlockReader(buffer, 0, size);
  }

  /** Returns the size of the block in bytes. */
  public int size() {
    return size;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the array that holds the block at offset 0. {@link #append} may replace it. */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns to an earlier {@link #size} and {@link #getRowCount}. */
  public void truncate(int earlierSize, int earlierRowCount) {
    size = earlierSize;
    rowCount = earlierRowCount;
  }

  /** Empties the block and keeps its capacity. */
  public void clear() {
    size = 0;
    rowCount = 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }
}
