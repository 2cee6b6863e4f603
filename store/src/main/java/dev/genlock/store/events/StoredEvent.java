package dev.genlock.store.events;

import dev.genlock.aggregate.EventRows;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowHeader;
import java.util.Arrays;

/**
 * A buffer for one event or retraction, as words: an int with the lengths of the row and the id,
 * the row, the id, and zeros to the end of the buffer.
 */
final class StoredEvent implements EventRows.Row {
  static final int ROW_OFFSET = Integer.BYTES;

  byte[] bytes = new byte[128];
  int wordCount;

  /** The event time of {@code row} must be that of {@code identity}. */
  void setEvent(EventIdentity identity, byte[] row, int offset, int length) {
    int idLength = identity.idLength;
    resize(Math.ceilDiv(ROW_OFFSET + length + idLength, Long.BYTES));
    LittleEndian.putLong(bytes, (wordCount - 1) * Long.BYTES, 0);
    LittleEndian.putInt(bytes, 0, length << Byte.SIZE | idLength);
    System.arraycopy(row, offset, bytes, ROW_OFFSET, length);
    System.arraycopy(identity.id, identity.idOffset, bytes, ROW_OFFSET + length, idLength);
  }

  void copyFrom(StoredEvent source) {
    resize(source.wordCount);
    System.arraycopy(source.bytes, 0, bytes, 0, wordCount * Long.BYTES);
  }

  /** Keeps the first words. Added words are zero. */
  void resize(int newWordCount) {
    if (newWordCount < wordCount) {
      Arrays.fill(bytes, newWordCount * Long.BYTES, wordCount * Long.BYTES, (byte) 0);
    } else if ((newWordCount + 1) * Long.BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, (newWordCount + 1 + newWordCount / 2) * Long.BYTES);
    }
    wordCount = newWordCount;
  }

  long getWord(int index) {
    return index < wordCount ? LittleEndian.getLong(bytes, index * Long.BYTES) : 0;
  }

  boolean isRetraction() {
    return RowHeader.isTombstone(bytes, ROW_OFFSET);
  }

  /** Returns a negative number, zero or a positive number as this is older, equal or newer. */
  int compareTo(EventIdentity identity) {
    return -Integer.signum(
        identity.compareTo(getTimeMicros(), bytes, getIdOffset(), getIdLength()));
  }

  EventIdentity copyIdentity() {
    return new EventIdentity(
        getTimeMicros(), Arrays.copyOfRange(bytes, getIdOffset(), getIdOffset() + getIdLength()));
  }

  @Override
  public byte[] getBuffer() {
    return bytes;
  }

  @Override
  public int getRowOffset() {
    return ROW_OFFSET;
  }

  @Override
  public int getRowLength() {
    return getRowLength(bytes, 0);
  }

  static int getRowLength(byte[] words, int offset) {
    return LittleEndian.getInt(words, offset) >>> Byte.SIZE;
  }

  @Override
  public int getIdOffset() {
    return ROW_OFFSET + getRowLength();
  }

  @Override
  public int getIdLength() {
    return getIdLength(bytes, 0);
  }

  static int getIdLength(byte[] words, int offset) {
    return words[offset] & 0xFF;
  }

  @Override
  public long getTimeMicros() {
    return RowHeader.getEventTimeMicros(bytes, ROW_OFFSET);
  }
}
