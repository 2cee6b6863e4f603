package dev.genlock.aggregate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One value of a {@link CountedSummary}, with its count in each tile where it occurs. */
final class ValueCounts extends Value {
  static final long NO_TILE = Long.MIN_VALUE;

  @Nullable ValueCounts previous;
  @Nullable ValueCounts next;

  /** Pairs of a tile index and a positive count, by ascending tile index. */
  private long[] pairs = new long[2];

  private int pairCount;

  ValueCounts(Value value) {
    copyFrom(value);
  }

  int getPairCount() {
    return pairCount;
  }

  long getTileIndex(int pairIndex) {
    return pairs[2 * pairIndex];
  }

  long getCount(int pairIndex) {
    return pairs[2 * pairIndex + 1];
  }

  /** Returns the index of the newest tile with the value, or {@link #NO_TILE}. */
  long getLastTileIndex() {
    return pairCount == 0 ? NO_TILE : getTileIndex(pairCount - 1);
  }

  boolean hasTile(long tileIndex) {
    int index = findPair(tileIndex);
    return index < pairCount && getTileIndex(index) == tileIndex;
  }

  /** Returns the count in the suffix at {@code tileIndex}. */
  long countFrom(long tileIndex) {
    long count = 0;
    for (int i = pairCount - 1; i >= 0 && getTileIndex(i) >= tileIndex; i--) {
      count += getCount(i);
    }
    return count;
  }

  /** Returns the count in the tile at {@code tileIndex}, after adding {@code delta} to it. */
  long addCount(long tileIndex, long delta) {
    int index = findPair(tileIndex);
    if (index == pairCount || getTileIndex(index) != tileIndex) {
      if (2 * pairCount == pairs.length) {
        pairs = Arrays.copyOf(pairs, 2 * (pairCount + 1 + pairCount / 2));
      }
      System.arraycopy(pairs, 2 * index, pairs, 2 * index + 2, 2 * (pairCount - index));
      pairs[2 * index] = tileIndex;
      pairs[2 * index + 1] = 0;
      pairCount++;
    }
    long count = getCount(index) + delta;
    pairs[2 * index + 1] = count;
    if (count == 0) {
      removePairs(index, index + 1);
    }
    return count;
  }

  void discardBefore(long tileIndex) {
    removePairs(0, findPair(tileIndex));
  }

  /** Returns the first pair whose tile index is at least {@code tileIndex}, or the pair count. */
  private int findPair(long tileIndex) {
    if (pairCount == 0 || tileIndex <= getTileIndex(0)) {
      return 0;
    }
    int index = pairCount;
    while (getTileIndex(index - 1) >= tileIndex) {
      index--;
    }
    return index;
  }

  private void removePairs(int startIndex, int endIndex) {
    if (startIndex < endIndex) {
      System.arraycopy(pairs, 2 * endIndex, pairs, 2 * startIndex, 2 * (pairCount - endIndex));
      pairCount -= endIndex - startIndex;
    }
  }
}
