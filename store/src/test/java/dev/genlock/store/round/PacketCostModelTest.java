package dev.genlock.store.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacketCostModelTest {
  @ParameterizedTest
  @CsvSource({"2, 110, 400", "4, 110, 800", "12, 110, 3200", "2, 2, 5000", "1, 2, 400"})
  void budgetFollowsTheCostAndNeverRisesAgain(
      int processorCount, int costMicros, int expectedFramesPerSecond) {
    for (int seed = 0; seed < 50; seed++) {
      List<Integer> budgets = runModel(seed, processorCount, costMicros, 20e6);

      assertThat(budgets.reversed()).isSorted();
      assertThat(budgets.getLast()).isEqualTo(expectedFramesPerSecond);
    }
  }

  @Test
  void busyNeighborsDoNotLowerTheBudget() {
    for (int seed = 0; seed < 50; seed++) {
      assertThat(runModel(seed, 2, 2, 2e9).subList(30, 600)).containsOnly(5000);
    }
  }

  @Test
  void budgetRecoversFromACoincidence() {
    PacketCostModel model = new PacketCostModel(2);
    for (int second = 0; second < 20; second++) {
      model.recordInterval(second % 2 * 100, second % 2 * 20e6);
    }
    assertThat(model.getBudget()).isEqualTo(FrameBudget.SMALLEST);

    for (int second = 0; second < 20; second++) {
      model.recordInterval(second % 2 * 10_000, 0);
    }

    assertThat(model.getBudget()).isEqualTo(FrameBudget.LARGEST);
  }

  /** Returns the budget of each second. Traffic begins after 20 s, and other load keeps growing. */
  private static List<Integer> runModel(
      int seed, int processorCount, int costMicros, double noiseNanos) {
    Random random = new Random(seed);
    PacketCostModel model = new PacketCostModel(processorCount);
    List<Integer> budgets = new ArrayList<>();
    for (int second = 0; second < 600; second++) {
      double packetCount = (second < 20 ? 100 : 4000) * random.nextGaussian(1, 0.05);
      model.recordInterval(
          packetCount,
          packetCount * costMicros * 1000 + second * 1e6 + random.nextGaussian() * noiseNanos);
      budgets.add(model.getBudget().framesPerSecond());
    }
    return budgets;
  }
}
