package dev.genlock.store.events;

import dev.genlock.core.row.LittleEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes the chunks that {@link ChunkReader} describes, into a reused buffer. */
final class ChunkWriter {
  private static final long LOW_BITS = 0x7F7F_7F7F_7F7F_7F7FL;

  /** The event that the last {@link #writeChange} replaced or removed, if it returned true. */
  final StoredEvent replacedEvent = new StoredEvent();

  byte[] chunk = new byte[512];
  int length;

  /** After a {@link #writeChange}, the number of events that are newer than its own; else -1. */
  int changeIndex;

  private final StoredEvent previous = new StoredEvent();

  void begin() {
    chunk[0] = 0;
    length = ChunkReader.HEADER_SIZE;
    previous.resize(0);
    changeIndex = -1;
  }

  int getEventCount() {
    return chunk[0];
  }

  /** Appends an event that is older than all earlier ones. */
  void appendEvent(StoredEvent event) {
    int wordCount = event.wordCount;
    reserve(1 + Integer.BYTES + wordCount + (wordCount + 1) * Long.BYTES);
    chunk[0]++;
    chunk[length++] = (byte) (wordCount > 0xFF ? 0 : wordCount);
    if (wordCount > 0xFF) {
      LittleEndian.putInt(chunk, length, wordCount);
      length += Integer.BYTES;
    }
    int maskOffset = length;
    length += wordCount;
    for (int index = 0; index < wordCount; index++) {
      long difference = event.getWord(index) ^ previous.getWord(index);
      // The high bit of each byte becomes 1 if any bit of that byte is.
      int bits = (int) Long.compress(((difference & LOW_BITS) + LOW_BITS) | difference, ~LOW_BITS);
      chunk[maskOffset + index] = (byte) bits;
      LittleEndian.putLong(chunk, length, Long.compress(difference, ChunkReader.BYTE_MASKS[bits]));
      length += Integer.bitCount(bits);
    }
    previous.copyFrom(event);
  }

  /**
   * Returns whether the newly opened {@code source} has an event with {@code identity}, and writes
   * a copy in which {@code event}, or nothing if it is null, has that identity. It encodes only
   * that event and the next.
   */
  boolean writeChange(ChunkReader source, EventIdentity identity, @Nullable StoredEvent event) {
    begin();
    changeIndex = 0;
    int prefixEnd = source.position;
    boolean hasNext = source.readEvent();
    for (; hasNext && source.event.compareTo(identity) > 0; hasNext = source.readEvent()) {
      previous.copyFrom(source.event);
      prefixEnd = source.position;
      changeIndex++;
    }
    appendBytes(source.chunk, ChunkReader.HEADER_SIZE, prefixEnd);
    boolean isReplaced = hasNext && source.event.compareTo(identity) == 0;
    if (isReplaced) {
      replacedEvent.copyFrom(source.event);
      hasNext = source.readEvent();
    }
    if (event != null) {
      appendEvent(event);
    }
    if (hasNext) {
      appendEvent(source.event);
      appendBytes(source.chunk, source.position, source.length);
    }
    chunk[0] = (byte) (source.getEventCount() + (event == null ? 0 : 1) - (isReplaced ? 1 : 0));
    return isReplaced;
  }

  private void appendBytes(byte[] source, int start, int end) {
    reserve(end - start);
    System.arraycopy(source, start, chunk, length, end - start);
    length += end - start;
  }

  private void reserve(int byteCount) {
    if (length + byteCount > chunk.length) {
      chunk = Arrays.copyOf(chunk, length + byteCount + length / 2);
    }
  }
}
