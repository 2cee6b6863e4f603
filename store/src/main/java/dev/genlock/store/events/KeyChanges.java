package dev.genlock.store.events;

import java.util.Arrays;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** The changes of one entity key in one table. It borrows the arrays of the key and the rows. */
final class KeyChanges {
  final EventTable table;

  /** Of the entity key. */
  final long hash;

  final byte[] key;
  final int keyOffset;
  final int keyLength;

  /** Includes changes of the same event. */
  int count;

  long oldestMicros = Long.MAX_VALUE;
  private @Nullable EventChange last;

  /** As in a stream. */
  private boolean areAscending = true;

  /** As in a scan. */
  private boolean areDescending = true;

  KeyChanges(EventTable table, long hash, byte[] key, int keyOffset, int keyLength) {
    this.table = table;
    this.hash = hash;
    this.key = key;
    this.keyOffset = keyOffset;
    this.keyLength = keyLength;
  }

  boolean hasKey(byte[] otherKey, int offset, int length) {
    return Arrays.equals(key, keyOffset, keyOffset + keyLength, otherKey, offset, offset + length);
  }

  void addChange(EventChange change) {
    if (last != null && (areAscending || areDescending)) {
      int order = last.compareTo(change);
      areAscending &= order < 0;
      areDescending &= order > 0;
    }
    change.previous = last;
    last = change;
    count++;
    oldestMicros = Math.min(oldestMicros, change.timeMicros);
  }

  /** Returns the last change of each event, from the newest event to the oldest. */
  EventChange[] sortChanges() {
    EventChange[] changes = new EventChange[count];
    int index = 0;
    for (EventChange change = last; change != null; change = change.previous) {
      changes[areDescending ? count - 1 - index : index] = change;
      index++;
    }
    if (areAscending || areDescending) {
      return changes;
    }
    // The sort is stable, so the last change of an event starts its run.
    Arrays.sort(changes, Collections.reverseOrder());
    int keptCount = 1;
    for (index = 1; index < count; index++) {
      if (changes[index].compareTo(changes[keptCount - 1]) != 0) {
        changes[keptCount++] = changes[index];
      }
    }
    return keptCount == count ? changes : Arrays.copyOf(changes, keptCount);
  }
}
