package dev.genlock.store.table;

import static dev.genlock.store.table.AddressSpace.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowHeader;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * The two layouts of a record, which holds a key and its row. Callers see only the original bytes.
 * A record that another thread may read is immutable from its publication until it is reclaimed.
 *
 * <pre>
 * compact   10 bits  size of the record
 *            6 bits  0 to 8: a key of 8 bytes, stored without its final zeros; else 9 + its length
 *            3 bits  the row's flags: tombstone, stream origin, derived columns
 *            2 bits  the bytes of the event time, less 4
 *            3 bits  0 to 6: the bytes of the created time; 7: it is zero
 *           the key, the differences from the template's time to the event time and from that to
 *           the created time, and the row after its {@link RowHeader}. A row of stream origin has
 *           its offset field in place of the second difference.
 * verbatim  10 bits  0
 *           14 bits  length of the key
 *           24 bits  length of the row
 *           the key and the row
 * </pre>
 *
 * A <i>header</i> is a long whose low bits are those of either layout. A table's <i>template</i>
 * holds the tag of all its compact records, and the high bits of its first row's event time.
 */
final class Records {
  private static final int COMPACT_HEADER_SIZE = 3;
  private static final int VERBATIM_HEADER_SIZE = 6;
  private static final int MAX_COMPACT_SIZE = 1023;
  private static final int KEY_SHIFT = 10;
  private static final int FIRST_LENGTH_CODE = Long.BYTES + 1;
  private static final int MAX_KEY_CODE = 63;
  private static final int FLAGS_SHIFT = 16;
  private static final int COMPACT_FLAGS =
      RowHeader.TOMBSTONE_FLAG | RowHeader.STREAM_FLAG | RowHeader.DERIVED_FLAG;

  /** The row's flags for each value of the header's three bits, one byte each. */
  private static final long FLAGS_BY_CODE = 0x2B2A_0B0A_2322_0302L;

  private static final int STREAM_BIT_SHIFT = FLAGS_SHIFT + 1;
  private static final int EVENT_SHIFT = 19;
  private static final int MIN_EVENT_SIZE = 4;
  private static final int CREATED_SHIFT = 21;
  private static final int ZERO_CREATED_CODE = 7;
  private static final int ROW_LENGTH_SHIFT = 24;
  private static final int TEMPLATE_TIME_SHIFT = 28;
  private static final int MAX_WORD_COPY_BYTES = 256;

  private static final ValueLayout.OfLong WORD =
      JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private Records() {}

  static long createTemplate(byte[] row, int rowOffset, int rowLength) {
    return rowLength < RowHeader.SOURCE_HEADER_SIZE
        ? 0
        : RowHeader.getEventTimeMicros(row, rowOffset) >> TEMPLATE_TIME_SHIFT << Integer.SIZE
            | Integer.toUnsignedLong(RowHeader.getTag(row, rowOffset));
  }

  private static long getTemplateTime(long template) {
    return template >> Integer.SIZE << TEMPLATE_TIME_SHIFT;
  }

  /** Returns the header of the smallest layout that holds the key and row. */
  static long encodeHeader(
      long template,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] row,
      int rowOffset,
      int rowLength) {
    long verbatim = (long) rowLength << ROW_LENGTH_SHIFT | keyLength << KEY_SHIFT;
    if (rowLength < RowHeader.SOURCE_HEADER_SIZE
        || RowHeader.getTag(row, rowOffset) != (int) template) {
      return verbatim;
    }
    int keyCode =
        keyLength == Long.BYTES
            ? countBytes(LittleEndian.getLong(key, keyOffset))
            : FIRST_LENGTH_CODE + keyLength;
    int flags = row[rowOffset + RowHeader.FLAGS_OFFSET] & 0xFF;
    long eventTime = RowHeader.getEventTimeMicros(row, rowOffset);
    long createdTime = LittleEndian.getLong(row, rowOffset + RowHeader.CREATED_TIME_OFFSET);
    int flagCode =
        (flags & RowHeader.TOMBSTONE_FLAG)
            | ((flags & RowHeader.STREAM_FLAG) == 0 ? 0 : 2)
            | ((flags & RowHeader.DERIVED_FLAG) == 0 ? 0 : 4);
    long createdBase = getCreatedBase(flagCode << FLAGS_SHIFT, eventTime);
    int createdSize = createdTime == 0 ? 0 : countBytes(encodeZigzag(createdTime - createdBase));
    // Fields are accessed as words, which must lie within the record.
    int eventSize =
        Math.max(
            countBytes(encodeZigzag(eventTime - getTemplateTime(template))),
            getKeySize(keyCode) == 0 ? MIN_EVENT_SIZE + 1 : MIN_EVENT_SIZE);
    int size =
        COMPACT_HEADER_SIZE
            + getKeySize(keyCode)
            + eventSize
            + createdSize
            + (rowLength - RowHeader.SOURCE_HEADER_SIZE);
    if (size <= Long.BYTES
        || size > MAX_COMPACT_SIZE
        || keyCode > MAX_KEY_CODE
        || (flags & ~COMPACT_FLAGS) != RowHeader.SOURCE_FLAG
        || eventSize == Long.BYTES
        || createdSize >= ZERO_CREATED_CODE) {
      return verbatim;
    }
    return size
        | keyCode << KEY_SHIFT
        | flagCode << FLAGS_SHIFT
        | (eventSize - MIN_EVENT_SIZE) << EVENT_SHIFT
        | (createdTime == 0 ? ZERO_CREATED_CODE : createdSize) << CREATED_SHIFT;
  }

  /** Every record has at least 8 bytes, because sizes are rounded. */
  static long readHeader(long record) {
    return MEMORY.get(WORD, record);
  }

  static int getSize(long header) {
    return isCompact(header)
        ? (int) header & MAX_COMPACT_SIZE
        : VERBATIM_HEADER_SIZE + getKeyLength(header) + getRowLength(header);
  }

  static int getKeyLength(long header) {
    if (!isCompact(header)) {
      return (int) header >>> KEY_SHIFT & ((1 << (ROW_LENGTH_SHIFT - KEY_SHIFT)) - 1);
    }
    int keyCode = getKeyCode(header);
    return keyCode < FIRST_LENGTH_CODE ? Long.BYTES : keyCode - FIRST_LENGTH_CODE;
  }

  static int getRowLength(long header) {
    return isCompact(header)
        ? RowHeader.SOURCE_HEADER_SIZE + getSize(header) - getBodyOffset(header)
        : (int) (header >>> ROW_LENGTH_SHIFT) & 0xFF_FFFF;
  }

  /** Writes a record that no other thread can read. {@code header} is that of the key and row. */
  static void writeRecord(
      long record,
      long header,
      long template,
      byte[] key,
      int keyOffset,
      byte[] row,
      int rowOffset) {
    int bodyLength = getRowLength(header) - RowHeader.SOURCE_HEADER_SIZE;
    // Each word overwrites the excess of the previous one. A load would wait for those stores.
    MEMORY.set(WORD, record, header);
    if (hasShortenedKey(header)) {
      MEMORY.set(WORD, record + COMPACT_HEADER_SIZE, LittleEndian.getLong(key, keyOffset));
    } else {
      writeBytes(key, keyOffset, record + getHeaderSize(header), getKeyLength(header));
    }
    if (!isCompact(header)) {
      int rowLength = getRowLength(header);
      writeBytes(row, rowOffset, record + getSize(header) - rowLength, rowLength);
      return;
    } else if (bodyLength < Long.BYTES) {
      writeRow(record, header, template, row, rowOffset);
      return;
    }
    long eventTime = RowHeader.getEventTimeMicros(row, rowOffset);
    long createdTime = LittleEndian.getLong(row, rowOffset + RowHeader.CREATED_TIME_OFFSET);
    long body = record + getBodyOffset(header);
    long created = body - getCreatedSize(header);
    MEMORY.set(
        WORD, created - getEventSize(header), encodeZigzag(eventTime - getTemplateTime(template)));
    MEMORY.set(WORD, created, encodeZigzag(createdTime - getCreatedBase(header, eventTime)));
    writeBytes(row, rowOffset + RowHeader.SOURCE_HEADER_SIZE, body, bodyLength);
  }

  /**
   * Writes all but the key, and keeps the layout. Every store leaves the key and its length as they
   * are, because a reader of another key with the same position may be comparing them.
   */
  static void writeRow(long record, long header, long template, byte[] row, int rowOffset) {
    MEMORY.set(
        WORD, record, (readHeader(record) & (-1L << (Byte.SIZE * getHeaderSize(header)))) | header);
    int rowLength = getRowLength(header);
    if (!isCompact(header)) {
      writeBytes(row, rowOffset, record + getSize(header) - rowLength, rowLength);
      return;
    }
    long eventTime = RowHeader.getEventTimeMicros(row, rowOffset);
    long createdTime = LittleEndian.getLong(row, rowOffset + RowHeader.CREATED_TIME_OFFSET);
    long body = record + getBodyOffset(header);
    int createdSize = getCreatedSize(header);
    writeTimeField(
        body - createdSize,
        encodeZigzag(eventTime - getTemplateTime(template)),
        getEventSize(header));
    if (createdSize > 0) {
      writeTimeField(
          body, encodeZigzag(createdTime - getCreatedBase(header, eventTime)), createdSize);
    }
    writeBytes(
        row,
        rowOffset + RowHeader.SOURCE_HEADER_SIZE,
        body,
        rowLength - RowHeader.SOURCE_HEADER_SIZE);
  }

  /** Sets the {@code size} bytes before {@code end}, without touching any after it. */
  private static void writeTimeField(long end, long value, int size) {
    long kept = MEMORY.get(WORD, end - Long.BYTES) & -1L >>> (Byte.SIZE * size);
    MEMORY.set(WORD, end - Long.BYTES, kept | value << (Long.SIZE - Byte.SIZE * size));
  }

  /** As {@link RowTable#copyRow}, with a {@code record} of 0 for an absent key. */
  static int copyRow(long record, long template, byte[] output, int outputOffset) {
    if (record == 0) {
      return -1;
    }
    long header = readHeader(record);
    int rowLength = getRowLength(header);
    if (rowLength > output.length - outputOffset) {
      return rowLength;
    }
    copyRange(record, template, 0, rowLength, output, outputOffset);
    return rowLength;
  }

  /**
   * Copies the row's bytes from {@code start} to {@code end} to the same offsets from {@code
   * outputOffset}. A range that starts within the {@link RowHeader} must include all of it.
   */
  static void copyRange(
      long record, long template, int start, int end, byte[] output, int outputOffset) {
    long header = readHeader(record);
    int bodyStart = start;
    if (isCompact(header) && start == 0) {
      copyRowHeader(record, header, template, output, outputOffset);
      bodyStart = RowHeader.SOURCE_HEADER_SIZE;
    }
    long row = record + getSize(header) - getRowLength(header);
    copyBytes(row + bodyStart, output, outputOffset + bodyStart, end - bodyStart);
  }

  /** Returns the row's length, and copies it if that is at most {@code maxLength}. */
  static int copyShortRow(long record, long header, long template, int maxLength, byte[] output) {
    if (!isCompact(header)) {
      int length = getRowLength(header);
      if (length <= maxLength) {
        copyRange(record, template, 0, length, output, 0);
      }
      return length;
    }
    int bodyOffset = getBodyOffset(header);
    int bodyLength = ((int) header & MAX_COMPACT_SIZE) - bodyOffset;
    if (RowHeader.SOURCE_HEADER_SIZE + bodyLength <= maxLength) {
      copyRowHeader(record, header, template, output, 0);
      copyBytes(record + bodyOffset, output, RowHeader.SOURCE_HEADER_SIZE, bodyLength);
    }
    return RowHeader.SOURCE_HEADER_SIZE + bodyLength;
  }

  private static void copyRowHeader(
      long record, long header, long template, byte[] output, int outputOffset) {
    long body = record + getBodyOffset(header);
    int createdSize = getCreatedSize(header);
    long eventTime =
        getTemplateTime(template) + readTimeField(body - createdSize, getEventSize(header));
    long createdTime = getCreatedBase(header, eventTime) + readTimeField(body, createdSize);
    int flagCode = (int) header >>> FLAGS_SHIFT & 7;
    LittleEndian.putInt(output, outputOffset + RowHeader.TAG_OFFSET, (int) template);
    LittleEndian.putLong(output, outputOffset + RowHeader.EVENT_TIME_OFFSET, eventTime);
    output[outputOffset + RowHeader.FLAGS_OFFSET] =
        (byte) (FLAGS_BY_CODE >>> (Byte.SIZE * flagCode));
    LittleEndian.putLong(
        output,
        outputOffset + RowHeader.CREATED_TIME_OFFSET,
        getCreatedCode(header) == ZERO_CREATED_CODE ? 0 : createdTime);
  }

  /** Returns {@code eventTime}, or 0 for a row of stream origin, without a branch. */
  private static long getCreatedBase(long header, long eventTime) {
    return eventTime & ((header >>> STREAM_BIT_SHIFT & 1) - 1);
  }

  /** Returns the zigzag number in the {@code size} bytes before {@code end}. */
  private static long readTimeField(long end, int size) {
    // Two shifts, because one of 64 bits would do nothing.
    long zigzag = MEMORY.get(WORD, end - Long.BYTES) >>> 1 >>> (Long.SIZE - 1 - Byte.SIZE * size);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Copies the key to the start of {@code output}. */
  static void copyKey(long record, byte[] output) {
    long header = readHeader(record);
    if (hasShortenedKey(header)) {
      LittleEndian.putLong(output, 0, readShortenedKey(record, header));
    } else {
      copyBytes(record + getHeaderSize(header), output, 0, getKeyLength(header));
    }
  }

  static boolean hasKey(long record, byte[] key, int keyOffset, int keyLength) {
    return hasKey(record, readHeader(record), key, keyOffset, keyLength);
  }

  static boolean hasKey(long record, long header, byte[] key, int keyOffset, int keyLength) {
    if (hasShortenedKey(header)) {
      return keyLength == Long.BYTES
          && readShortenedKey(record, header) == LittleEndian.getLong(key, keyOffset);
    }
    if (getKeyLength(header) != keyLength) {
      return false;
    }
    long storedKey = record + getHeaderSize(header);
    int index = 0;
    for (; index + Long.BYTES <= keyLength; index += Long.BYTES) {
      if (MEMORY.get(WORD, storedKey + index) != LittleEndian.getLong(key, keyOffset + index)) {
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

  private static boolean hasShortenedKey(long header) {
    return isCompact(header) && getKeyCode(header) < FIRST_LENGTH_CODE;
  }

  private static long readShortenedKey(long record, long header) {
    int halfBitCount = Byte.SIZE / 2 * getKeyCode(header);
    return MEMORY.get(WORD, record + COMPACT_HEADER_SIZE) & ~(-1L << halfBitCount << halfBitCount);
  }

  static boolean isCompact(long header) {
    return (header & MAX_COMPACT_SIZE) != 0;
  }

  private static int getHeaderSize(long header) {
    return isCompact(header) ? COMPACT_HEADER_SIZE : VERBATIM_HEADER_SIZE;
  }

  private static int getKeyCode(long header) {
    return (int) header >>> KEY_SHIFT & MAX_KEY_CODE;
  }

  private static int getKeySize(int keyCode) {
    return keyCode < FIRST_LENGTH_CODE ? keyCode : keyCode - FIRST_LENGTH_CODE;
  }

  private static int getEventSize(long header) {
    return MIN_EVENT_SIZE + ((int) header >>> EVENT_SHIFT & 3);
  }

  private static int getCreatedCode(long header) {
    return (int) header >>> CREATED_SHIFT & ZERO_CREATED_CODE;
  }

  private static int getCreatedSize(long header) {
    return getCreatedCode(header) == ZERO_CREATED_CODE ? 0 : getCreatedCode(header);
  }

  /** Returns where a compact record's copy of the row starts. */
  private static int getBodyOffset(long header) {
    return COMPACT_HEADER_SIZE
        + getKeySize(getKeyCode(header))
        + getEventSize(header)
        + getCreatedSize(header);
  }

  private static int countBytes(long value) {
    return Long.BYTES - Long.numberOfLeadingZeros(value) / Byte.SIZE;
  }

  private static long encodeZigzag(long value) {
    return value << 1 ^ value >> (Long.SIZE - 1);
  }

  /**
   * Copies short ranges as words, of which the last two may overlap. {@code MemorySegment.copy}
   * makes a native call when uncommon traps are disabled, and its other overload allocates.
   */
  private static void copyBytes(long offset, byte[] output, int outputOffset, int length) {
    if (length > MAX_WORD_COPY_BYTES) {
      MemorySegment.copy(MEMORY, JAVA_BYTE, offset, output, outputOffset, length);
      return;
    }
    int lastWord = length - Long.BYTES;
    if (lastWord < 0) {
      for (int index = 0; index < length; index++) {
        output[outputOffset + index] = MEMORY.get(JAVA_BYTE, offset + index);
      }
      return;
    }
    for (int index = 0; index < lastWord; index += Long.BYTES) {
      LittleEndian.putLong(output, outputOffset + index, MEMORY.get(WORD, offset + index));
    }
    LittleEndian.putLong(output, outputOffset + lastWord, MEMORY.get(WORD, offset + lastWord));
  }

  private static void writeBytes(byte[] input, int inputOffset, long offset, int length) {
    if (length > MAX_WORD_COPY_BYTES) {
      MemorySegment.copy(input, inputOffset, MEMORY, JAVA_BYTE, offset, length);
      return;
    }
    int lastWord = length - Long.BYTES;
    if (lastWord < 0) {
      for (int index = 0; index < length; index++) {
        MEMORY.set(JAVA_BYTE, offset + index, input[inputOffset + index]);
      }
      return;
    }
    for (int index = 0; index < lastWord; index += Long.BYTES) {
      MEMORY.set(WORD, offset + index, LittleEndian.getLong(input, inputOffset + index));
    }
    MEMORY.set(WORD, offset + lastWord, LittleEndian.getLong(input, inputOffset + lastWord));
  }
}
