package dev.genlock.store.replication;

import java.util.Arrays;

/** Estimates an upper bound for a duration from its last values, of which a few may be stalls. */
final class RecentDurations {
  private static final int SAMPLE_COUNT = 16;

  private final long[] samples = new long[SAMPLE_COUNT];
  private long addedCount;
  private long estimateNanos;
  private long medianNanos;
  private long previousNanos;

  void add(long nanos) {
    samples[(int) (addedCount++ % SAMPLE_COUNT)] = nanos;
    long[] sorted = Arrays.copyOf(samples, (int) Math.min(addedCount, SAMPLE_COUNT));
    Arrays.sort(sorted);
    medianNanos = Math.min(sorted[(sorted.length - 1) / 2], Math.max(nanos, previousNanos));
    previousNanos = nanos;
    estimateNanos = sorted[(sorted.length - 1) * 7 / 8] * 5 / 4;
  }

  /** Returns less once the last two values are less, as after the exclusion of a slow member. */
  long getMedianNanos() {
    return medianNanos;
  }

  /** Returns a quarter more than the third longest of the last 16 values, or 0 without any. */
  long estimateNanos() {
    return estimateNanos;
  }
}
