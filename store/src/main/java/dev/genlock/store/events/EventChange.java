package dev.genlock.store.events;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockWriter;
import org.jspecify.annotations.Nullable;

/**
 * A new row of one event, or its removal. It borrows an array in which the row follows the {@link
 * EventKey}, as in a row block.
 */
final class EventChange extends EventIdentity {
  final int entityKeyLength;
  final int rowLength;

  /** The change of the same entity key that was added before this one. */
  @Nullable EventChange previous;

  /** A {@code rowLength} of 0 removes the event. */
  EventChange(byte[] bytes, int keyOffset, int keyLength, int entityKeyLength, int rowLength) {
    super(
        LittleEndian.getLong(bytes, keyOffset + entityKeyLength),
        bytes,
        keyOffset + entityKeyLength + Long.BYTES,
        keyLength - entityKeyLength - EventKey.OVERHEAD_SIZE);
    this.entityKeyLength = entityKeyLength;
    this.rowLength = rowLength;
  }

  boolean isRemoval() {
    return rowLength == 0;
  }

  /** Returns {@code buffer}, which it fills with the new row. */
  StoredEvent copyEvent(StoredEvent buffer) {
    buffer.setEvent(this, id, idOffset + idLength + Long.BYTES, rowLength);
    return buffer;
  }

  /** Returns the size in a row block of {@code event}, which has this change's identity. */
  int getEncodedLength(StoredEvent event) {
    return RowBlockWriter.ENTRY_HEADER_SIZE
        + EventKey.OVERHEAD_SIZE
        + entityKeyLength
        + idLength
        + event.getRowLength();
  }
}
