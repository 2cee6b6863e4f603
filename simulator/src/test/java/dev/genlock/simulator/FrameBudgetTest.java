package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.simulator.CachedClusterFixture.Measurement;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Counts frames in virtual time. {@code -DstoreCounts=200,330} runs larger clusters. */
class FrameBudgetTest {
  static IntStream listStoreCounts() {
    return Arrays.stream(System.getProperty("storeCounts", "12,48").split(","))
        .mapToInt(Integer::parseInt);
  }

  @ParameterizedTest
  @MethodSource("listStoreCounts")
  void smallAndLargeCallsStayWithinTheBudget(int storeCount) {
    try (CachedClusterFixture fixture = new CachedClusterFixture(storeCount)) {
      fixture.measureWrites(6400, 2, 1);
      for (int rowsPerCall : new int[] {2, 100}) {
        Measurement measurement = fixture.measureWrites(6400, rowsPerCall, 3);
        System.out.printf(
            "%d stores, %d rows per call: %s%n", storeCount, rowsPerCall, measurement);

        assertThat(measurement.maxFramesPerSecond()).isLessThanOrEqualTo(400);
        assertThat(measurement.p99WriteMillis()).isLessThan(600);
      }
      assertThat(fixture.failedIds).isEmpty();
    }
  }
}
