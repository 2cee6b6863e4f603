package dev.genlock.store.table;

import static dev.genlock.store.table.AddressSpace.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.genlock.core.row.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * The layout of a record: a 4-byte header (11 bits of key length, 21 bits of row length), the key
 * and the row. A record that another thread may read is immutable from its publication until it is
 * reclaimed.
 */
final class Records {
  static final int HEADER_SIZE = Integer.BYTES;

  private static final int KEY_LENGTH_BITS = 11;
  private static final ValueLayout.OfLong KEY_WORD =
      JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private Records() {}

  static int readHeader(long record) {
    return MEMORY.get(JAVA_INT_UNALIGNED, record);
  }

  static int getKeyLength(int header) {
    return header & ((1 << KEY_LENGTH_BITS) - 1);
  }

  static int getRowLength(int header) {
    return header >>> KEY_LENGTH_BITS;
  }

  static int getSize(int header) {
    return HEADER_SIZE + getKeyLength(header) + getRowLength(header);
  }

  static void writeRecord(
      long record,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] row,
      int rowOffset,
      int rowLength) {

    MemorySegment.copy(
        MemorySegment.ofArray(key), keyOffset, MEMORY, record + HEADER_SIZE, keyLength);
    overwriteRow(record, keyLength, row, rowOffset, rowLength);
  }

  static void overwriteRow(long record, int keyLength, byte[] row, int rowOffset, int rowLength) {
    MEMORY.set(JAVA_INT_UNALIGNED, record, rowLength << KEY_LENGTH_BITS | keyLength);
    MemorySegment.copy(
        MemorySegment.ofArray(row), rowOffset, MEMORY, record + HEADER_SIZE + keyLength, rowLength);
  }

  /** As {@link RowTable#copyRow}, with a {@code record} of 0 for an absent key. */
  static int copyRow(long record, byte[] output, int outputOffset) {
    if (record == 0) {
      return -1;
    }
    int header = readHeader(record);
    int rowLength = getRowLength(header);
    if (rowLength <= output.length - outputOffset) {
      copyBytes(record + HEADER_SIZE + getKeyLength(header), output, outputOffset, rowLength);
    }
    return rowLength;
  }

  static void copyBytes(long offset, byte[] output, int outputOffset, int length) {
    // The overloads for arrays make a native call when uncommon traps are disabled.
    MemorySegment.copy(MEMORY, offset, MemorySegment.ofArray(output), outputOffset, length);
  }

  static boolean hasKey(long record, byte[] key, int keyOffset, int keyLength) {
    if (getKeyLength(readHeader(record)) != keyLength) {
      return false;
    }
    long storedKey = record + HEADER_SIZE;
    if (keyLength == Long.BYTES) {
      return MEMORY.get(KEY_WORD, storedKey) == LittleEndian.getLong(key, keyOffset);
    }
    int index = 0;
    for (; index + Long.BYTES <= keyLength; index += Long.BYTES) {
      if (MEMORY.get(KEY_WORD, storedKey + index) != LittleEndian.getLong(key, keyOffset + index)) {
        return false;
      }
    }
    for (; index < keyLength; index++) {
      if (MEMORY.get(JAVA_BYTE, storedKey + index) != key[keyOffset + index]) {
        return false;
      }
    }
    return true;
  }
}
