package dev.genlock.store.events;

import dev.genlock.aggregate.EventBlock;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowHeader;
import dev.genlock.store.table.Table;
import java.util.Arrays;

/**
 * Decodes a <i>chunk</i>: up to {@link #MAX_EVENT_COUNT} events of one key, from newest to oldest.
 * Each {@link StoredEvent} is saved as the bytes in which it differs from the one before it.
 *
 * <pre>
 * byte  the number of events, which is at least 1
 * for each event:
 *   byte  the number of its words, or 0 if an int with that number follows
 *   for each word, a byte whose bits select the bytes that differ
 *   the exclusive or of each such byte with the previous event's
 * </pre>
 */
final class ChunkReader {
  static final int MAX_EVENT_COUNT = EventBlock.MAX_EVENT_COUNT;
  static final int HEADER_SIZE = 1;

  /** For each byte of bits, the word with 0xFF in the selected bytes. */
  static final long[] BYTE_MASKS = new long[256];

  static {
    for (int bits = 0; bits < BYTE_MASKS.length; bits++) {
      BYTE_MASKS[bits] = Long.expand(bits, 0x0101_0101_0101_0101L) * 0xFF;
    }
  }

  final StoredEvent event = new StoredEvent();

  /** Has 8 spare bytes after the chunk. */
  byte[] chunk = new byte[512];

  int length;

  /** The offset of the event after {@link #event}. */
  int position;

  /** The offset of the chunk, which follows the {@link KeyReference} of a head. */
  private int start;

  private int remainingCount;

  /** Returns the array into which the caller copies a record of {@code recordLength} bytes. */
  byte[] reserve(int recordLength) {
    if (recordLength + Long.BYTES > chunk.length) {
      chunk = new byte[recordLength + recordLength / 2 + Long.BYTES];
    }
    return chunk;
  }

  /** Opens the record of {@code key}, or an empty chunk and returns false if there is none. */
  boolean tryLoad(Table table, long hash, byte[] key, int keyOffset, int keyLength) {
    int recordLength = table.copyRow(hash, key, keyOffset, keyLength, chunk, 0);
    while (recordLength + Long.BYTES > chunk.length) {
      recordLength = table.copyRow(hash, key, keyOffset, keyLength, reserve(recordLength), 0);
    }
    open(Math.max(0, recordLength));
    return recordLength >= 0;
  }

  /** Moves before the first event of the record in {@link #chunk}. The length 0 has no events. */
  void open(int recordLength) {
    if (recordLength == 0) {
      chunk[0] = 0;
    }
    start = KeyReference.isPresent(chunk, recordLength) ? KeyReference.SIZE : 0;
    moveToStart(Math.max(HEADER_SIZE, recordLength), getEventCount());
  }

  /** Opens a copy of the events in {@code writer}, of which there may be any number. */
  void openCopy(ChunkWriter writer) {
    System.arraycopy(writer.chunk, 0, reserve(writer.length), 0, writer.length);
    start = 0;
    moveToStart(writer.length, writer.eventCount);
  }

  private void moveToStart(int recordLength, int eventCount) {
    length = recordLength;
    position = start + HEADER_SIZE;
    remainingCount = eventCount;
    event.resize(0);
  }

  /** Returns whether the record is that of a {@link LargeKey}. */
  boolean isHead() {
    return start > 0;
  }

  int getEventCount() {
    return chunk[start];
  }

  /** Decodes the next older event, or returns false after the oldest. */
  boolean readEvent() {
    if (remainingCount == 0) {
      return false;
    }
    remainingCount--;
    int wordCount = readWordCount();
    if (wordCount != event.wordCount) {
      event.resize(wordCount);
    }
    readWords(wordCount, wordCount, event.bytes, 0, 0);
    return true;
  }

  /**
   * Fills {@code block} with the events of the newly opened chunk, without retractions, up to the
   * first that precedes {@code minMicros}. No event can be read afterwards.
   *
   * @param usedRowBytes only the words that hold so many bytes of each row are decoded
   * @return the number of decoded events and retractions
   */
  int readBlock(long minMicros, int usedRowBytes, EventBlock block) {
    block.clear();
    int maxWordCount = Math.ceilDiv(StoredEvent.ROW_OFFSET + usedRowBytes, Long.BYTES);
    int decodedCount = 0;
    int previousOffset = 0;
    int offset = 0;
    for (boolean isLast = false; decodedCount < remainingCount && !isLast; decodedCount++) {
      int wordCount = readWordCount();
      int usedCount = Math.min(wordCount, maxWordCount);
      int end = offset + usedCount * Long.BYTES;
      byte[] bytes = block.reserveBytes(end + Long.BYTES);
      int previousLength = offset - previousOffset;
      if (end - offset > previousLength) {
        // The words that the previous event lacks count as zeros.
        System.arraycopy(bytes, previousOffset, bytes, offset, previousLength);
        Arrays.fill(bytes, offset + previousLength, end, (byte) 0);
        previousOffset = offset;
      }
      readWords(wordCount, usedCount, bytes, previousOffset, offset);
      int rowOffset = offset + StoredEvent.ROW_OFFSET;
      if (!RowHeader.isTombstone(bytes, rowOffset)) {
        long timeMicros = RowHeader.getEventTimeMicros(bytes, rowOffset);
        block.addEvent(
            timeMicros,
            rowOffset,
            StoredEvent.getRowLength(bytes, offset),
            StoredEvent.getIdLength(bytes, offset));
        isLast = timeMicros < minMicros;
      }
      previousOffset = offset;
      offset = end;
    }
    remainingCount = 0;
    return decodedCount;
  }

  /** Returns the decoded size of the event after {@link #event}, or 0 if there is none. */
  int getNextEventBytes() {
    int offset = position;
    int wordCount = remainingCount == 0 ? 0 : readWordCount();
    position = offset;
    return wordCount * Long.BYTES;
  }

  private int readWordCount() {
    int wordCount = chunk[position++] & 0xFF;
    if (wordCount == 0) {
      wordCount = LittleEndian.getInt(chunk, position);
      position += Integer.BYTES;
    }
    return wordCount;
  }

  /**
   * Decodes the first {@code usedCount} words of an event to {@code offset}, and skips the others.
   * The previous event is at {@code previousOffset}.
   */
  private void readWords(
      int wordCount, int usedCount, byte[] words, int previousOffset, int offset) {
    byte[] input = chunk;
    int maskOffset = position;
    int inputOffset = maskOffset + wordCount;
    for (int index = 0; index < usedCount; index++) {
      int bits = input[maskOffset + index] & 0xFF;
      long difference = Long.expand(LittleEndian.getLong(input, inputOffset), BYTE_MASKS[bits]);
      long previous = LittleEndian.getLong(words, previousOffset + index * Long.BYTES);
      LittleEndian.putLong(words, offset + index * Long.BYTES, previous ^ difference);
      inputOffset += Integer.bitCount(bits);
    }
    int index = usedCount;
    for (; index + Long.BYTES <= wordCount; index += Long.BYTES) {
      inputOffset += Long.bitCount(LittleEndian.getLong(input, maskOffset + index));
    }
    long lastMasks = LittleEndian.getLong(input, maskOffset + index);
    int lastBitCount = (wordCount - index) * Byte.SIZE;
    position = inputOffset + Long.bitCount(lastMasks & ((1L << lastBitCount) - 1));
  }

  /** Returns whether the chunk has the event, which is then the current one. */
  boolean trySeek(EventIdentity identity) {
    while (readEvent()) {
      int order = event.compareTo(identity);
      if (order <= 0) {
        return order == 0;
      }
    }
    return false;
  }
}
