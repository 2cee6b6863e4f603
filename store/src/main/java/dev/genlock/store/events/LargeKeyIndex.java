package dev.genlock.store.events;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The large keys of all tables of one shard replica. A {@link KeyReference} names one by its
 * <i>handle</i>, whose low half is an index here and whose high half tells the users of that index
 * apart.
 */
public final class LargeKeyIndex {
  private final ArrayDeque<Integer> freeIndexes = new ArrayDeque<>(0);
  private volatile AtomicReferenceArray<@Nullable LargeKey> keys = new AtomicReferenceArray<>(0);
  private int usedIndexCount;
  private int addedCount;

  public boolean isEmpty() {
    return freeIndexes.size() == usedIndexCount;
  }

  /** Gives {@code key} its handle. */
  void addKey(LargeKey key) {
    int index = freeIndexes.isEmpty() ? usedIndexCount++ : freeIndexes.pop();
    if (index == keys.length()) {
      AtomicReferenceArray<@Nullable LargeKey> grown = new AtomicReferenceArray<>(2 * index + 8);
      for (int copied = 0; copied < index; copied++) {
        grown.setPlain(copied, keys.getPlain(copied));
      }
      keys = grown;
    }
    key.handle = (long) ++addedCount << Integer.SIZE | index;
    keys.set(index, key);
  }

  void removeKey(LargeKey key) {
    keys.set((int) key.handle, null);
    freeIndexes.push((int) key.handle);
  }

  /** Returns the key of a reference, or null if it was removed since. Thread-safe. */
  @Nullable LargeKey findKey(byte[] reference) {
    LargeKey key = findCandidate(reference);
    return key != null && key.handle == KeyReference.getHandle(reference) ? key : null;
  }

  /** Like {@link #findKey}, but may return a later user of the index. */
  @Nullable LargeKey findCandidate(byte[] reference) {
    return keys.get((int) KeyReference.getHandle(reference));
  }
}
