package dev.genlock.store.events;

import dev.genlock.core.row.LittleEndian;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The large keys of all tables of one shard replica. In its table, such a key has a
 * <i>reference</i> in place of a chunk: the byte 0 and a long, whose low half is an index here and
 * whose high half tells the users of that index apart.
 */
public final class LargeKeyIndex {
  static final int REFERENCE_SIZE = ChunkReader.HEADER_SIZE + Long.BYTES;

  private final ArrayDeque<Integer> freeIndexes = new ArrayDeque<>(0);
  private volatile AtomicReferenceArray<@Nullable LargeKey> keys = new AtomicReferenceArray<>(0);
  private int usedIndexCount;
  private int addedCount;

  public boolean isEmpty() {
    return freeIndexes.size() == usedIndexCount;
  }

  /** Returns the reference to {@code key}. */
  byte[] addKey(LargeKey key) {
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
    byte[] reference = new byte[REFERENCE_SIZE];
    LittleEndian.putLong(reference, ChunkReader.HEADER_SIZE, key.handle);
    return reference;
  }

  void removeKey(LargeKey key) {
    keys.set((int) key.handle, null);
    freeIndexes.push((int) key.handle);
  }

  static boolean isReference(ChunkReader record) {
    return record.getEventCount() == 0 && record.length == REFERENCE_SIZE;
  }

  /** Returns the key of a reference, or null if it was removed since. Thread-safe. */
  @Nullable LargeKey findKey(ChunkReader reference) {
    LargeKey key = findCandidate(reference.chunk);
    return key != null && key.handle == getHandle(reference.chunk) ? key : null;
  }

  /** Like {@link #findKey}, but may return a later user of the index. */
  @Nullable LargeKey findCandidate(byte[] reference) {
    return keys.get((int) getHandle(reference));
  }

  private static long getHandle(byte[] reference) {
    return LittleEndian.getLong(reference, ChunkReader.HEADER_SIZE);
  }
}
