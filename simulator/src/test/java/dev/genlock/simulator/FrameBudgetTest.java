package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.simulator.CachedClusterFixture.Measurement;
import dev.genlock.store.round.FrameBudget;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Counts frames in virtual time. {@code -DstoreCounts=200,330} runs larger clusters. */
class FrameBudgetTest {
  static IntStream listStoreCounts() {
    return Arrays.stream(System.getProperty("storeCounts", "12,48").split(","))
        .mapToInt(Integer::parseInt);
  }

  /** With 12 nodes, the smallest budget uses relays and the largest does not. */
  @Test
  void writesContinueWhileNodesChangeTheirBudgetsOneByOne() {
    try (CachedClusterFixture fixture = new CachedClusterFixture(12)) {
      for (FrameBudget budget : List.of(FrameBudget.LARGEST, FrameBudget.SMALLEST)) {
        for (int index = 0; index < 12; index++) {
          SimulatedStoreServer server = fixture.cluster.storeServers.get(index);
          fixture.scheduler.schedule(index * 150_000_000L, () -> server.setFrameBudget(budget));
        }
        assertThat(fixture.measureWrites(1600, 2, 2).p99WriteMillis()).isLessThan(1000);

        long framesPerSecond = fixture.measureWrites(1600, 2, 1).maxFramesPerSecond();
        assertThat(framesPerSecond)
            .isBetween(budget.framesPerSecond() / 10L, (long) budget.framesPerSecond());
      }
      assertThat(fixture.failedIds).isEmpty();
    }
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
