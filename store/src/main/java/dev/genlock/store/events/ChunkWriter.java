package dev.genlock.store.events;

import dev.genlock.core.row.LittleEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes the chunks that {@link ChunkReader} describes, into a reused buffer. */
final class ChunkWriter {
  /** A larger chunk is split, unless it has only one event. */
  static final int MAX_CHUNK_BYTES = 8 << 10;

  /** New events fill a chunk up to this count, so that a few late ones do not split it. */
  static final int FILLED_EVENT_COUNT = 56;

  private static final long LOW_BITS = 0x7F7F_7F7F_7F7F_7F7FL;

  /** Receives each change of an event. Null stands for no row. */
  interface ChangeListener {
    void handleChange(
        EventChange change, @Nullable StoredEvent oldEvent, @Nullable StoredEvent newEvent);
  }

  byte[] chunk = new byte[512];
  int length;

  /** May exceed the limit of a chunk, which the caller must then split. */
  int eventCount;

  /**
   * The size in row blocks of the events that all {@link #writeChanges} have added, less removed.
   */
  long changedByteCount;

  /** After {@link #writeChanges}, a time after which it has no event. */
  long newestMicros;

  /** After {@link #writeChanges}, whether each change precedes all unchanged events. */
  boolean areChangesNewest;

  /** After {@link #writeChanges}, whether each change follows all unchanged events. */
  boolean areChangesOldest;

  private final StoredEvent previous = new StoredEvent();
  private final StoredEvent writtenEvent = new StoredEvent();

  void begin() {
    eventCount = 0;
    length = ChunkReader.HEADER_SIZE;
  }

  boolean fitsChunk() {
    return eventCount <= ChunkReader.MAX_EVENT_COUNT && length <= MAX_CHUNK_BYTES;
  }

  /** Returns the array whose first {@link #length} bytes are the chunk. */
  byte[] finishChunk() {
    chunk[0] = (byte) eventCount;
    return chunk;
  }

  /** Appends an event that is older than all earlier ones. */
  void appendEvent(StoredEvent event) {
    int wordCount = event.wordCount;
    reserve(1 + Integer.BYTES + wordCount + (wordCount + 1) * Long.BYTES);
    if (wordCount != previous.wordCount) {
      previous.resize(wordCount);
    }
    byte[] output = chunk;
    byte[] words = event.bytes;
    byte[] previousWords = previous.bytes;
    int maskOffset = length + 1;
    output[length] = (byte) (wordCount > 0xFF ? 0 : wordCount);
    if (wordCount > 0xFF) {
      LittleEndian.putInt(output, maskOffset, wordCount);
      maskOffset += Integer.BYTES;
    }
    // The first event differs from zeros.
    long previousMask = eventCount == 0 ? 0 : -1;
    int offset = maskOffset + wordCount;
    for (int index = 0; index < wordCount; index++) {
      int wordOffset = index * Long.BYTES;
      long word = LittleEndian.getLong(words, wordOffset);
      long difference = word ^ (LittleEndian.getLong(previousWords, wordOffset) & previousMask);
      LittleEndian.putLong(previousWords, wordOffset, word);
      // The high bit of each byte becomes 1 if any bit of that byte is.
      long highBits = (((difference & LOW_BITS) + LOW_BITS) | difference) & ~LOW_BITS;
      output[maskOffset + index] = (byte) Long.compress(highBits, ~LOW_BITS);
      LittleEndian.putLong(output, offset, Long.compress(difference, (highBits >>> 7) * 0xFF));
      offset += Long.bitCount(highBits);
    }
    length = offset;
    eventCount++;
  }

  /**
   * Writes a copy of the newly opened {@code source} with the changes from {@code start} to before
   * {@code end}, which descend by identity. It encodes only them and the events that follow one.
   *
   * @return the number of added events, less that of removed ones
   */
  int writeChanges(
      ChunkReader source, EventChange[] changes, int start, int end, ChangeListener listener) {
    begin();
    int unreadCount = source.getEventCount();
    int eventOffset = source.position;
    boolean hasEvent = source.readEvent();
    newestMicros =
        Math.max(
            changes[start].timeMicros, hasEvent ? source.event.getTimeMicros() : Long.MIN_VALUE);
    boolean followsChange = false;
    int copiedCount = 0;
    areChangesOldest = true;
    for (int index = start; index < end; index++) {
      EventChange change = changes[index];
      for (; hasEvent && source.event.compareTo(change) > 0; copiedCount++) {
        if (followsChange) {
          appendEvent(source.event);
        } else {
          appendBytes(source.chunk, eventOffset, source.position);
          previous.copyFrom(source.event);
          eventCount++;
        }
        areChangesOldest &= index == start;
        followsChange = false;
        eventOffset = source.position;
        hasEvent = source.readEvent();
      }
      boolean isReplaced = hasEvent && source.event.compareTo(change) == 0;
      StoredEvent newEvent = change.isRemoval() ? null : change.copyEvent(writtenEvent);
      listener.handleChange(change, isReplaced ? source.event : null, newEvent);
      if (isReplaced) {
        changedByteCount -= change.getEncodedLength(source.event);
        unreadCount--;
        hasEvent = source.readEvent();
      }
      if (newEvent != null) {
        changedByteCount += change.getEncodedLength(newEvent);
        appendEvent(newEvent);
      }
      followsChange = true;
    }
    areChangesNewest = copiedCount == 0;
    areChangesOldest &= !hasEvent;
    if (hasEvent) {
      appendRemainder(source, unreadCount - copiedCount);
    }
    return eventCount - source.getEventCount();
  }

  /** Writes a copy of the newly opened {@code source}, to which no event may be appended. */
  void copyChunk(ChunkReader source) {
    begin();
    appendBytes(source.chunk, source.position, source.length);
    eventCount = source.getEventCount();
  }

  /**
   * Moves to the next events of {@code source} until it has {@code maxCount} or more bytes than a
   * chunk, and writes them. Only the first is encoded again.
   */
  void copyEvents(ChunkReader source, int maxCount) {
    begin();
    source.readEvent();
    appendEvent(source.event);
    int start = source.position;
    while (eventCount < maxCount
        && Math.max(length + source.position - start, source.getNextEventBytes()) <= MAX_CHUNK_BYTES
        && source.readEvent()) {
      eventCount++;
    }
    appendBytes(source.chunk, start, source.position);
  }

  /** Appends the events of the newly opened {@code source}, after the last one, {@code last}. */
  void appendChunk(StoredEvent last, ChunkReader source) {
    previous.copyFrom(last);
    source.readEvent();
    appendRemainder(source, source.getEventCount());
  }

  /** Appends the current event of {@code source} and the older ones, which are {@code count}. */
  private void appendRemainder(ChunkReader source, int count) {
    appendEvent(source.event);
    appendBytes(source.chunk, source.position, source.length);
    eventCount += count - 1;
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
