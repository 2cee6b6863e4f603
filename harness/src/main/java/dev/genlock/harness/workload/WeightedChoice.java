package dev.genlock.harness.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Selects an index with a probability proportional to its weight. Immutable. */
public final class WeightedChoice {
  private final double[] upperBounds;

  public WeightedChoice(double[] weights) {
    upperBounds = weights.clone();
    Arrays.parallelPrefix(upperBounds, Double::sum);
    double total = upperBounds[upperBounds.length - 1];
    Arrays.setAll(upperBounds, index -> upperBounds[index] / total);
  }

  /** Returns the index whose share of the interval [0, 1) contains {@code quantile}. */
  public int getIndex(double quantile) {
    int low = 0;
    int high = upperBounds.length - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (upperBounds[middle] > quantile) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  public int sampleIndex(RandomGenerator random) {
    return getIndex(random.nextDouble());
  }
}
