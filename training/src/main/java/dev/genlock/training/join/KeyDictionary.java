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

  /** Sets the first {@code count} elements of {@code ids} to the {@link #findId} of each key. */
  void findIds(byte[][] searchedKeys, int count, int[] ids) {
    long[] tags = new long[count];
    long[] firstTags = new long[count];
    for (int index = 0; index < count; index++) {
      tags[index] = computeTag(searchedKeys[index]);
    }
    // No branch depends on these loads, so their cache misses overlap.
    for (int index = 0; index < count; index++) {
      int bucket = computeFirstBucket(tags[index]);
      ids[index] = idByBucket[bucket];
      firstTags[index] = tagByBucket[bucket];
    }
    for (int index = 0; index < count; index++) {
      if (firstTags[index] != tags[index] || !isTagExact(searchedKeys[index])) {
        ids[index] = idByBucket[findBucket(searchedKeys[index], tags[index])];
      }
    }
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

  /** Comparing the bytes of {@code key} instead would cost two more cache misses. */
  private boolean isTagExact(byte[] key) {
    return hasOnlyEightByteKeys && key.length == Long.BYTES;
  }

  private int computeFirstBucket(long tag) {
    return (int) Math.unsignedMultiplyHigh(KeyHash.computeInt64(tag), idByBucket.length);
  }

  /** Returns the bucket that holds {@code key}, or the empty one in which it belongs. */
  private int findBucket(byte[] key, long tag) {
    boolean isTagExact = isTagExact(key);
    int bucket = computeFirstBucket(tag);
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
