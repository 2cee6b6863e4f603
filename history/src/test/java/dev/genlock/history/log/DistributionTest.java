package dev.genlock.history.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.FeatureStatus;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DistributionTest {
  private final Random random = new Random(1);

  @Test
  void samplesOfOneDistributionDoNotDrift() {
    List<Supplier<@Nullable Object>> kinds =
        List.of(
            random::nextGaussian,
            () -> random.nextInt(4),
            () -> "city " + random.nextInt(30),
            () -> 5,
            () -> random.nextInt(10) == 0 ? null : random.nextDouble());
    for (int size : List.of(20, 100, 10_000)) {
      for (Supplier<@Nullable Object> kind : kinds) {
        assertThat(computeIndex(size, kind, kind)).isLessThan(DriftReport.MAX_STABILITY_INDEX);
      }
    }
  }

  @Test
  void changedUnitsConstantsTextsAndStatusesDrift() {
    DoubleSupplier seconds = () -> random.nextDouble(240, 1800);
    assertThat(
            List.of(
                computeIndex(30, seconds::getAsDouble, () -> seconds.getAsDouble() * 1000),
                computeIndex(
                    1000,
                    seconds::getAsDouble,
                    () -> seconds.getAsDouble() * (random.nextInt(10) == 0 ? 1000 : 1)),
                computeIndex(100, () -> 5, () -> 4),
                computeIndex(100, () -> random.nextInt(100), () -> 0),
                computeIndex(100, () -> "thai", () -> "THAI"),
                computeIndex(
                    100,
                    seconds::getAsDouble,
                    () -> random.nextBoolean() ? null : seconds.getAsDouble())))
        .allMatch(index -> index > DriftReport.MAX_STABILITY_INDEX);
  }

  private static double computeIndex(
      int size, Supplier<@Nullable Object> reference, Supplier<@Nullable Object> current) {
    return createDistribution(size, current)
        .computeStabilityIndex(createDistribution(size, reference));
  }

  private static Distribution createDistribution(int size, Supplier<@Nullable Object> values) {
    Distribution.Builder builder = new Distribution.Builder();
    for (int index = 0; index < size; index++) {
      Object value = values.get();
      builder.addValue(value == null ? FeatureStatus.NULL : FeatureStatus.PRESENT, value);
    }
    return builder.build();
  }
}
