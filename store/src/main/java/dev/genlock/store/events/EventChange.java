package dev.genlock.store.events;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.RowBlockWriter;
import java.util.Arrays;
import java.util.List;

/** A new row of one event, or its removal. It borrows the arrays of its key and row. */
final class EventChange {
  final EventIdentity identity;
  final byte[] key;
  final int keyOffset;
  final int entityKeyLength;
  private final byte[] row;
  private final int rowOffset;
  final int rowLength;

  /** A {@code rowLength} of 0 removes the event. */
  EventChange(byte[] key, int keyOffset, int keyLength, byte[] row, int rowOffset, int rowLength) {
    this(
        EventIdentity.borrow(key, keyOffset, keyLength),
        key,
        keyOffset,
        EventKey.getEntityKeyLength(key, keyOffset, keyLength),
        row,
        rowOffset,
        rowLength);
  }

  private EventChange(
      EventIdentity identity,
      byte[] key,
      int keyOffset,
      int entityKeyLength,
      byte[] row,
      int rowOffset,
      int rowLength) {
    this.identity = identity;
    this.key = key;
    this.keyOffset = keyOffset;
    this.entityKeyLength = entityKeyLength;
    this.row = row;
    this.rowOffset = rowOffset;
    this.rowLength = rowLength;
  }

  /** Returns the change that inserts a copy of {@code event}. */
  static EventChange copyOf(byte[] entityKey, StoredEvent event) {
    byte[] bytes = Arrays.copyOf(event.bytes, event.getIdOffset() + event.getIdLength());
    return new EventChange(
        new EventIdentity(event.getTimeMicros(), bytes, event.getIdOffset(), event.getIdLength()),
        entityKey,
        0,
        entityKey.length,
        bytes,
        event.getRowOffset(),
        event.getRowLength());
  }

  /** Keeps the last change of each event, and orders them from the newest event to the oldest. */
  static void sortChanges(List<EventChange> changes) {
    if (changes.size() == 1) {
      return;
    }
    // The sort is stable, so the last change of an event ends its run.
    changes.sort((first, second) -> second.identity.compareTo(first.identity));
    int keptCount = 1;
    for (int index = 1; index < changes.size(); index++) {
      EventChange change = changes.get(index);
      keptCount += change.identity.compareTo(changes.get(keptCount - 1).identity) == 0 ? 0 : 1;
      changes.set(keptCount - 1, change);
    }
    changes.subList(keptCount, changes.size()).clear();
  }

  boolean isRemoval() {
    return rowLength == 0;
  }

  /** Returns {@code buffer}, which it fills with the new row. */
  StoredEvent copyEvent(StoredEvent buffer) {
    buffer.setEvent(identity, row, rowOffset, rowLength);
    return buffer;
  }

  /** Returns the size in a row block of {@code event}, which has this change's identity. */
  int getEncodedLength(StoredEvent event) {
    return RowBlockWriter.ENTRY_HEADER_SIZE
        + EventKey.OVERHEAD_SIZE
        + entityKeyLength
        + identity.idLength
        + event.getRowLength();
  }

  boolean hasSameEntityKey(EventChange other) {
    return Arrays.equals(
        key,
        keyOffset,
        keyOffset + entityKeyLength,
        other.key,
        other.keyOffset,
        other.keyOffset + other.entityKeyLength);
  }
}
