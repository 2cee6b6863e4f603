package dev.genlock.history.log;

import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.KeyHash;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statuses of one feature, and quantiles of its values. Text and bytes count as their hash, a
 * list of numbers as its mean, any other list as its length, and a timestamp only by its status.
 *
 * @param quantiles evenly spaced, ascending, from the least value to the greatest
 */
public record Distribution(Map<FeatureStatus, Long> statusCounts, List<Double> quantiles) {
  private static final int MAX_QUANTILE_COUNT = 501;
  private static final int BIN_COUNT = 10;

  /** Collects a uniform sample. Not thread-safe. */
  public static final class Builder {
    private static final int MAX_SAMPLE_SIZE = 4096;

    private final long[] statusCounts = new long[FeatureStatus.values().length];
    private final SplittableRandom random = new SplittableRandom(1);
    private double[] sample = new double[16];
    private long valueCount;

    public void addValue(FeatureStatus status, @Nullable Object value) {
      statusCounts[status.ordinal()]++;
      if (value != null && !(value instanceof Instant)) {
        long index = valueCount < MAX_SAMPLE_SIZE ? valueCount : random.nextLong(valueCount + 1);
        valueCount++;
        if (index < MAX_SAMPLE_SIZE) {
          sample = index < sample.length ? sample : Arrays.copyOf(sample, 2 * sample.length);
          sample[(int) index] = convertValue(value);
        }
      }
    }

    private static double convertValue(Object value) {
      return switch (value) {
        case Number number -> number.doubleValue();
        case Boolean flag -> flag ? 1 : 0;
        case byte[] bytes -> Arrays.hashCode(bytes) & 0xFFFF;
        case List<?> list when !list.isEmpty() && list.getFirst() instanceof Number ->
            list.stream().mapToDouble(element -> convertValue(element) / list.size()).sum();
        case List<?> list -> list.size();
        default -> KeyHash.computeInt64(value.hashCode()) & 0xFFFF;
      };
    }

    public Distribution build() {
      double[] values = Arrays.stream(sample).limit(valueCount).sorted().toArray();
      int count = Math.min(values.length, MAX_QUANTILE_COUNT);
      Map<FeatureStatus, Long> counts = new EnumMap<>(FeatureStatus.class);
      Stream.of(FeatureStatus.values())
          .forEach(status -> counts.put(status, statusCounts[status.ordinal()]));
      return new Distribution(
          counts,
          IntStream.range(0, count)
              .mapToObj(index -> values[index * (values.length - 1) / Math.max(1, count - 1)])
              .toList());
    }
  }

  public long countValues() {
    return statusCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  public @Nullable Double findMedian() {
    return quantiles.isEmpty() ? null : quantiles.get(quantiles.size() / 2);
  }

  /**
   * Returns the population stability index against {@code reference}, less what the sizes of the
   * two samples would cause by chance. The bins are the statuses other than PRESENT, the
   * reference's deciles, its frequent values, and the ranges below and above all its values.
   */
  public double computeStabilityIndex(Distribution reference) {
    List<Double> values = reference.quantiles;
    TreeSet<Double> bounds = new TreeSet<>();
    for (int bin = 0; bin <= BIN_COUNT && !values.isEmpty(); bin++) {
      double value = values.get(bin * (values.size() - 1) / BIN_COUNT);
      boolean isFrequent =
          Collections.frequency(values, value) > Math.max(1, values.size() / (2 * BIN_COUNT));
      if (bin == 0 || isFrequent) {
        bounds.add(Math.nextDown(value));
      }
      if (bin > 0 || isFrequent) {
        bounds.add(value);
      }
    }
    double[] actual = computeShares(bounds);
    double[] expected = reference.computeShares(bounds);
    double index = 0;
    int binCount = 0;
    for (int bin = 0; bin < actual.length; bin++) {
      // An empty bin counts as half a value of the smaller sample.
      double minShare = 0.5 / Math.min(getSampleSize(), reference.getSampleSize());
      index +=
          (actual[bin] - expected[bin])
              * Math.log((actual[bin] + minShare) / (expected[bin] + minShare));
      binCount += actual[bin] + expected[bin] > 0 ? 1 : 0;
    }
    // For equal distributions the index is about chi-squared. This is its mean and three
    // deviations.
    double noise =
        (binCount - 1 + 3 * Math.sqrt(2.0 * (binCount - 1)))
            * (1.0 / getSampleSize() + 1.0 / reference.getSampleSize());
    return Math.max(0, index - noise);
  }

  private long getSampleSize() {
    return Math.min(countValues(), Builder.MAX_SAMPLE_SIZE);
  }

  /** Returns the share of each status, and then of the values up to each bound and above all. */
  private double[] computeShares(TreeSet<Double> bounds) {
    int statusCount = FeatureStatus.values().length;
    double[] shares = new double[statusCount + bounds.size() + 1];
    statusCounts.forEach(
        (status, count) -> shares[status.ordinal()] = (double) count / countValues());
    if (!quantiles.isEmpty()) {
      double share = shares[FeatureStatus.PRESENT.ordinal()] / quantiles.size();
      shares[FeatureStatus.PRESENT.ordinal()] = 0;
      quantiles.forEach(value -> shares[statusCount + bounds.headSet(value).size()] += share);
    }
    return shares;
  }
}
