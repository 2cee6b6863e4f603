package dev.genlock.store.events;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the {@link KeyReference}s of all tables of one shard replica: to a resident key by its
 * slot, and otherwise to the {@link LargeKeySet} of its table.
 */
public final class LargeKeyIndex {
  private final ArrayDeque<Integer> freeSlots = new ArrayDeque<>(0);
  private final Map<Integer, LargeKeySet> setsById = new ConcurrentHashMap<>(0);
  private volatile AtomicReferenceArray<@Nullable LargeKey> keys = new AtomicReferenceArray<>(0);
  private int usedSlotCount;
  private int lastSetId;

  /** Returns whether no table has a large key. */
  public boolean isEmpty() {
    return setsById.isEmpty();
  }

  int createSetId() {
    return ++lastSetId;
  }

  void addSet(LargeKeySet set) {
    setsById.put(set.id, set);
  }

  void removeSet(LargeKeySet set) {
    setsById.remove(set.id);
  }

  /** Gives {@code key} its slot. */
  void addKey(LargeKey key) {
    int slot = freeSlots.isEmpty() ? usedSlotCount++ : freeSlots.pop();
    if (slot == keys.length()) {
      AtomicReferenceArray<@Nullable LargeKey> grown = new AtomicReferenceArray<>(2 * slot + 8);
      for (int copied = 0; copied < slot; copied++) {
        grown.setPlain(copied, keys.getPlain(copied));
      }
      keys = grown;
    }
    key.slot = slot;
    keys.set(slot, key);
  }

  void removeKey(LargeKey key) {
    keys.set(key.slot, null);
    freeSlots.push(key.slot);
    key.slot = LargeKey.NO_SLOT;
  }

  /**
   * Returns the key of the record {@code reference}, which has the given entity key, or null if its
   * table has no large key any more. Thread-safe.
   */
  @Nullable LargeKey findKey(byte[] reference, byte[] key, int keyOffset, int keyLength) {
    LargeKey resident = findResidentKey(reference);
    if (resident != null) {
      return resident;
    }
    LargeKeySet set = setsById.get(KeyReference.getSetId(reference));
    return set == null ? null : set.openKey(reference, key, keyOffset, keyLength);
  }

  /** Thread-safe. */
  @Nullable LargeKey findResidentKey(byte[] reference) {
    LargeKey key = findCandidate(reference);
    return key != null
            && key.rootId == KeyReference.getRootId(reference)
            && key.owner.id == KeyReference.getSetId(reference)
        ? key
        : null;
  }

  /** Like {@link #findResidentKey}, but may return a later user of the slot. */
  @Nullable LargeKey findCandidate(byte[] reference) {
    int slot = KeyReference.getSlot(reference);
    return slot == LargeKey.NO_SLOT ? null : keys.get(slot);
  }
}
