package dev.genlock.core.profile;

import dev.genlock.core.profile.ColumnProfiles.Profile;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a column of a load differs from the served one by more than a day's data should.
 */
final class DistributionShift {
  private static final double MIN_NULL_FRACTION_INCREASE = 0.2;
  private static final double MIN_MEDIAN_RATIO = 10;

  /** The tail is noisier than the median. It shows a wrong unit in a part of the rows. */
  private static final double MIN_TAIL_RATIO = 100;

  private static final double MIN_DISTANCE = 0.3;

  /** The Kolmogorov-Smirnov test's coefficient for a significance of 10^-5. */
  private static final double DISTANCE_COEFFICIENT = 2.47;

  private DistributionShift() {}

  /** Returns what differs, or null. */
  static @Nullable String findShift(Profile loaded, Profile served) {
    if (loaded.toDistribution().computeNullFraction()
            - served.toDistribution().computeNullFraction()
        >= MIN_NULL_FRACTION_INCREASE) {
      return "has more nulls than the served rows";
    } else if (served.sample().length == 0 || !loaded.hasValues()) {
      return null;
    } else if (loaded.sample().length == 0) {
      return "has only NaN or infinite values";
    }
    String scale = findScale(loaded, served, 0.5, MIN_MEDIAN_RATIO, "median");
    if (scale == null) {
      scale = findScale(loaded, served, 0.99, MIN_TAIL_RATIO, "99th percentile");
    }
    // Timestamps advance from one load to the next.
    if (scale != null || loaded.measure() == Measure.EPOCH_SECONDS) {
      return scale;
    }
    double distance = computeDistance(loaded.sample(), served.sample());
    double noise =
        DISTANCE_COEFFICIENT
            * Math.sqrt(1.0 / loaded.sample().length + 1.0 / served.sample().length);
    return distance >= Math.max(MIN_DISTANCE, noise)
        ? "has another distribution than the served rows, at a Kolmogorov-Smirnov distance of "
            + ColumnComparison.formatNumber(distance)
        : null;
  }

  /** Compares the magnitudes other than 0, which have the scale also if most values are 0. */
  private static @Nullable String findScale(
      Profile loaded, Profile served, double quantile, double minRatio, String quantileName) {
    Double loadedMagnitude = findMagnitude(loaded, quantile);
    Double servedMagnitude = findMagnitude(served, quantile);
    if (loadedMagnitude == null || servedMagnitude == null) {
      return null;
    }
    double ratio =
        Math.min(
            Double.MAX_VALUE,
            Math.max(loadedMagnitude, servedMagnitude)
                / Math.min(loadedMagnitude, servedMagnitude));
    return ratio < minRatio
        ? null
        : "is %s times %s than in the served rows, by the %s of its magnitudes"
            .formatted(
                ColumnComparison.formatNumber(ratio),
                loadedMagnitude > servedMagnitude ? "larger" : "smaller",
                quantileName);
  }

  private static @Nullable Double findMagnitude(Profile profile, double quantile) {
    return ColumnProfiles.findQuantile(
        Arrays.stream(profile.sample())
            .map(Math::abs)
            .filter(value -> value > 0)
            .sorted()
            .toArray(),
        quantile);
  }

  /**
   * Returns the greatest difference between the empirical distribution functions of two sorted
   * samples.
   */
  private static double computeDistance(double[] first, double[] second) {
    double distance = 0;
    int firstCount = 0;
    int secondCount = 0;
    while (firstCount < first.length && secondCount < second.length) {
      double value = Math.min(first[firstCount], second[secondCount]);
      while (firstCount < first.length && first[firstCount] <= value) {
        firstCount++;
      }
      while (secondCount < second.length && second[secondCount] <= value) {
        secondCount++;
      }
      distance =
          Math.max(
              distance,
              Math.abs((double) firstCount / first.length - (double) secondCount / second.length));
    }
    return distance;
  }
}
