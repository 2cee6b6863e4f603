package dev.genlock.core.profile;

import java.util.Arrays;

/**
 * A uniform sample of one column's numbers, which does not depend on their order. It keeps those
 * whose row hashes start with enough zero bits, so a column that is mostly null gets a full sample
 * too. Thread-safe.
 */
final class ValueSample {
  private final double[] values;
  private final byte[] levels;
  private int size;
  private volatile int minLevel;

  ValueSample(int capacity) {
    values = new double[capacity];
    levels = new byte[capacity];
  }

  /** Returns the least number of leading zero bits with which a value can still be added. */
  int getMinLevel() {
    return minLevel;
  }

  synchronized void addValue(int level, double value) {
    while (size == values.length && level >= minLevel) {
      raiseMinLevel();
    }
    if (level >= minLevel) {
      levels[size] = (byte) level;
      values[size++] = value;
    }
  }

  synchronized double[] toSortedArray() {
    return Arrays.stream(values, 0, size).sorted().toArray();
  }

  private synchronized void raiseMinLevel() {
    int keptCount = 0;
    for (int index = 0; index < size; index++) {
      if (levels[index] > minLevel) {
        levels[keptCount] = levels[index];
        values[keptCount++] = values[index];
      }
    }
    size = keptCount;
    minLevel = minLevel + 1;
  }
}
