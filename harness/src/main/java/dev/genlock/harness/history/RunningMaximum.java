package dev.genlock.harness.history;

import java.util.ArrayList;
import java.util.List;

/** The maximum of values that are added in order of time, as of any earlier time. */
final class RunningMaximum {
  static final long NONE = -1;

  private final History history;
  private final List<Step> steps = new ArrayList<>();

  private record Step(long timeNanos, long value) {}

  RunningMaximum(History history) {
    this.history = history;
  }

  void add(long timeNanos, long value) {
    if (steps.isEmpty() || value > steps.getLast().value) {
      steps.add(new Step(timeNanos, value));
    }
  }

  /** Returns the largest value that was certainly added before {@code timeNanos}, or NONE. */
  long getMaximumBefore(long timeNanos) {
    int low = 0;
    int high = steps.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (history.isBefore(steps.get(middle).timeNanos, timeNanos)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? NONE : steps.get(low - 1).value;
  }
}
