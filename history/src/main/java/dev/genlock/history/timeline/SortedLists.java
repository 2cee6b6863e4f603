package dev.genlock.history.timeline;

import java.util.List;
import java.util.function.ToLongFunction;

/** Binary search by time. */
final class SortedLists {
  private SortedLists() {}

  /** Returns the index of the last element whose time is at most {@code timeMicros}, or -1. */
  static <T> int findLastIndex(List<T> elements, ToLongFunction<T> getMicros, long timeMicros) {
    int low = 0;
    int high = elements.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getMicros.applyAsLong(elements.get(middle)) <= timeMicros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
