package dev.genlock.store.node;

import dev.genlock.core.row.KeyHash;
import java.util.BitSet;

/** A Bloom filter of keys with two hash functions. It takes up to 32 KiB once it has a key. */
final class KeyFilter {
  private static final int BIT_COUNT = 1 << 18;

  private BitSet bits = new BitSet(0);

  void addKey(byte[] key) {
    if (bits.isEmpty()) {
      bits = new BitSet(BIT_COUNT);
    }
    long hash = KeyHash.compute(key, 0, key.length);
    bits.set(getIndex(hash));
    bits.set(getIndex(hash / BIT_COUNT));
  }

  boolean mayContainKey(byte[] key) {
    long hash = KeyHash.compute(key, 0, key.length);
    return bits.get(getIndex(hash)) && bits.get(getIndex(hash / BIT_COUNT));
  }

  private static int getIndex(long hash) {
    return Math.floorMod(hash, BIT_COUNT);
  }
}
