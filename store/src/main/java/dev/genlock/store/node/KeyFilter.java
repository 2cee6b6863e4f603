package dev.genlock.store.node;

import dev.genlock.core.row.KeyHash;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A scalable Bloom filter of keys. It adds a layer of twice the size when the last one is full, if
 * its budget permits.
 */
final class KeyFilter {
  private static final int MIN_BIT_COUNT = 1 << 18;
  private static final int BITS_PER_KEY = 32;
  private static final int HASH_COUNT = 4;

  /** The memory that the filters of one node share, beyond the 32 KiB of each first layer. */
  static final class Budget {
    private long freeBytes;

    Budget(long maxBytes) {
      freeBytes = maxBytes;
    }
  }

  private final Budget budget;
  private final List<BitSet> layers = new ArrayList<>();
  private int freeKeyCount;

  KeyFilter(Budget budget) {
    this.budget = budget;
  }

  void addKey(byte[] key) {
    long hash = KeyHash.compute(key, 0, key.length);
    if (mayContainHash(hash)) {
      return;
    }
    if (layers.isEmpty()) {
      addLayer(MIN_BIT_COUNT);
    } else if (freeKeyCount <= 0 && budget.freeBytes >= 2 * getByteCount(layers.getLast())) {
      addLayer(2 * layers.getLast().size());
      budget.freeBytes -= getByteCount(layers.getLast());
    }
    freeKeyCount--;
    BitSet layer = layers.getLast();
    for (int number = 0; number < HASH_COUNT; number++) {
      layer.set(getIndex(layer, hash, number));
    }
  }

  boolean mayContainKey(byte[] key) {
    return mayContainHash(KeyHash.compute(key, 0, key.length));
  }

  /** Forgets all keys, and returns their memory to the budget. */
  void releaseMemory() {
    budget.freeBytes += layers.stream().skip(1).mapToLong(KeyFilter::getByteCount).sum();
    layers.clear();
  }

  private void addLayer(int bitCount) {
    layers.add(new BitSet(bitCount));
    freeKeyCount = bitCount / BITS_PER_KEY;
  }

  private boolean mayContainHash(long hash) {
    for (BitSet layer : layers) {
      int number = 0;
      while (number < HASH_COUNT && layer.get(getIndex(layer, hash, number))) {
        number++;
      }
      if (number == HASH_COUNT) {
        return true;
      }
    }
    return false;
  }

  private static long getByteCount(BitSet layer) {
    return layer.size() / Byte.SIZE;
  }

  /** The keys of one shard share some bits of their hash, so each index mixes all of them. */
  private static int getIndex(BitSet layer, long hash, int number) {
    long mixed = Long.rotateLeft(hash, number * (Long.SIZE / HASH_COUNT)) * 0x9E3779B97F4A7C15L;
    return (int) (((mixed >>> Integer.SIZE) * layer.size()) >>> Integer.SIZE);
  }
}
