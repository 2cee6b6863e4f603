package dev.genlock.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CapacitySearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {20_000, 250_001, 1_700_000})
  void resultIsWithinTenPercentBelowTheLimit(double limit) {
    double capacity =
        CapacitySearch.findCapacity(250_000, rate -> rate <= limit, rate -> rate <= limit);
    assertThat(capacity).isBetween(0.9 * limit, limit);
  }

  @Test
  void rateThatPassesOnlyProbesIsNotReported() {
    double capacity = CapacitySearch.findCapacity(100, rate -> rate <= 1000, rate -> rate <= 600);
    assertThat(capacity).isBetween(540.0, 600.0);
  }

  @Test
  void oneStallDuringAProbeDoesNotLowerTheResult() {
    AtomicInteger probeCount = new AtomicInteger();
    double capacity =
        CapacitySearch.findCapacity(
            100, rate -> probeCount.incrementAndGet() != 2 && rate <= 1000, rate -> rate <= 1000);
    assertThat(capacity).isBetween(900.0, 1000.0);
  }

  @Test
  void systemThatPassesNothingHasNoCapacity() {
    assertThat(CapacitySearch.findCapacity(100, rate -> false, rate -> true)).isZero();
    assertThat(CapacitySearch.findCapacity(100, rate -> rate < 500, rate -> false)).isZero();
  }
}
