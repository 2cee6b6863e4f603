package dev.genlock.protocol.control;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.FeatureStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The reads of one deployment in some period, as Java clients saw them.
 *
 * @param latencyCounts the calls that succeeded, by {@link #computeLatencyBucket}
 * @param statusCounts for each {@code view@N}, the estimated values of each {@link FeatureStatus}
 */
public record ReadStatistics(
    long failureCount,
    long vectorCount,
    Map<Integer, Long> latencyCounts,
    Map<String, List<Long>> statusCounts) {
  public static final ReadStatistics EMPTY = new ReadStatistics(0, 0, Map.of(), Map.of());

  /** Four buckets for each doubling from 32 microseconds to 17 s. */
  public static final int LATENCY_BUCKET_COUNT = 76;

  public static final int STATUS_COUNT = FeatureStatus.values().length;

  private static final int BUCKET_SHIFT = 21;
  private static final int FIRST_BUCKET_BITS = Float.floatToRawIntBits(1 << 15) >> BUCKET_SHIFT;

  public ReadStatistics {
    if (latencyCounts.keySet().stream()
            .anyMatch(index -> index < 0 || index >= LATENCY_BUCKET_COUNT)
        || statusCounts.values().stream().anyMatch(counts -> counts.size() != STATUS_COUNT)) {
      throw GenlockException.invalidArgument("latencyCounts or statusCounts has the wrong shape");
    }
    // A copy of a sorted map takes linear time.
    latencyCounts = Collections.unmodifiableSortedMap(new TreeMap<>(latencyCounts));
    statusCounts = Collections.unmodifiableSortedMap(new TreeMap<>(statusCounts));
  }

  public static int computeLatencyBucket(long nanos) {
    int index = (Float.floatToRawIntBits((float) nanos) >> BUCKET_SHIFT) - FIRST_BUCKET_BITS;
    return Math.max(0, Math.min(index, LATENCY_BUCKET_COUNT - 1));
  }

  public long countSuccesses() {
    return latencyCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Interpolates within a bucket. Without calls it returns 0. */
  public double estimateLatencyMillis(double quantile) {
    double rank = quantile * countSuccesses();
    for (Map.Entry<Integer, Long> bucket : latencyCounts.entrySet()) {
      if (bucket.getValue() > 0 && rank <= bucket.getValue()) {
        double startMillis = getBucketStartMillis(bucket.getKey());
        double widthMillis = getBucketStartMillis(bucket.getKey() + 1) - startMillis;
        return startMillis + widthMillis * rank / bucket.getValue();
      }
      rank -= bucket.getValue();
    }
    return 0;
  }

  public ReadStatistics add(ReadStatistics other) {
    Map<Integer, Long> latencies = new TreeMap<>(latencyCounts);
    other.latencyCounts.forEach((index, count) -> latencies.merge(index, count, Long::sum));
    Map<String, List<Long>> statuses = new TreeMap<>(statusCounts);
    other.statusCounts.forEach(
        (view, counts) -> statuses.merge(view, counts, ReadStatistics::addCounts));
    return new ReadStatistics(
        failureCount + other.failureCount, vectorCount + other.vectorCount, latencies, statuses);
  }

  public ReadStatistics withStatusCounts(Map<String, List<Long>> counts) {
    return new ReadStatistics(failureCount, vectorCount, latencyCounts, counts);
  }

  private static double getBucketStartMillis(int index) {
    return Float.intBitsToFloat((FIRST_BUCKET_BITS + index) << BUCKET_SHIFT) / 1e6;
  }

  private static List<Long> addCounts(List<Long> first, List<Long> second) {
    List<Long> sums = new ArrayList<>(STATUS_COUNT);
    for (int index = 0; index < STATUS_COUNT; index++) {
      sums.add(first.get(index) + second.get(index));
    }
    return sums;
  }
}
