package dev.genlock.store.table;

import java.util.Arrays;

/**
 * The slots of a table's records that are not in its index yet. Inserting them segment by segment
 * walks through the index once, where each single insertion would miss the caches and the TLB.
 */
final class DeferredSlots {
  /** Inserting this many takes about 5 ms. */
  static final int MAX_COUNT = 1 << 17;

  private long[] slots = new long[16];
  private int count;

  int getCount() {
    return count;
  }

  void addSlot(long slot) {
    if (count == slots.length) {
      slots = Arrays.copyOf(slots, 2 * count);
    }
    slots[count++] = slot;
  }

  /**
   * Returns the slots in ascending order of their top {@code bitCount} bits, and otherwise in the
   * order of their addition. A finer order than that of the segments would form long probe runs.
   */
  long[] sortSlots(int bitCount) {
    int usedBitCount = Math.min(bitCount, Integer.SIZE - Integer.numberOfLeadingZeros(count / 16));
    if (usedBitCount == 0) {
      return slots;
    }
    int shift = Long.SIZE - usedBitCount;
    int[] starts = new int[(1 << usedBitCount) + 1];
    for (int index = 0; index < count; index++) {
      starts[(int) (slots[index] >>> shift) + 1]++;
    }
    for (int bucket = 1; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    long[] sorted = new long[count];
    for (int index = 0; index < count; index++) {
      sorted[starts[(int) (slots[index] >>> shift)]++] = slots[index];
    }
    return sorted;
  }
}
