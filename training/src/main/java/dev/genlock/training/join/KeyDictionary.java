package dev.genlock.training.join;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers distinct keys from 0, in a hash table with linear probing. Several threads may read it
 * after the last {@link #addKey}.
 */
final class KeyDictionary {
  static final int ABSENT = -1;

  private final List<byte[]> keys = new ArrayList<>();
  private final int[] idByBucket;

  /** A key of 8 bytes itself, or the hash of any other. */
  private final long[] tagByBucket;

  private boolean hasOnlyEightByteKeys = true;

  KeyDictionary(int maxKeyCount) {
    int bucketCount = Math.toIntExact(maxKeyCount * 3L / 2 + 1);
    idByBucket = new int[bucketCount];
    Arrays.fill(idByBucket, ABSENT);
    tagByBucket = new long[bucketCount];
  }

  /** Returns the id of {@code key}, which is the next unused one if the key is new. */
  int addKey(byte[] key) {
    long tag = computeTag(key);
    int bucket = findBucket(key, tag);
    if (idByBucket[bucket] == ABSENT) {
      idByBucket[bucket] = keys.size();
      tagByBucket[bucket] = tag;
      keys.add(key);
      hasOnlyEightByteKeys &= key.length == Long.BYTES;
    }
    return idByBucket[bucket];
  }

  /** Returns the id of {@code key}, or {@link #ABSENT}. */
  int findId(byte[] key) {
    return idByBucket[findBucket(key, computeTag(key))];
  }

  /** Returns the keys in the order of their ids. */
  List<byte[]> getKeys() {
    return keys;
  }

  private static long computeTag(byte[] key) {
    return key.length == Long.BYTES
        ? LittleEndian.getLong(key, 0)
        : KeyHash.compute(key, 0, key.length);
  }

  /** Returns the bucket that holds {@code key}, or the empty one in which it belongs. */
  private int findBucket(byte[] key, long tag) {
    // Comparing the bytes would cost two more cache misses.
    boolean isTagExact = hasOnlyEightByteKeys && key.length == Long.BYTES;
    int bucket = (int) Math.unsignedMultiplyHigh(KeyHash.computeInt64(tag), idByBucket.length);
    while (idByBucket[bucket] != ABSENT) {
      if (tagByBucket[bucket] == tag
          && (isTagExact || Arrays.equals(keys.get(idByBucket[bucket]), key))) {
        break;
      }
      bucket = bucket + 1 == idByBucket.length ? 0 : bucket + 1;
    }
    return bucket;
  }
}
