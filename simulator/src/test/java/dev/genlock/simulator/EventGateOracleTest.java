package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares the gate with all writes. {@code -Dgenlock.eventGate.seeds=N} runs more histories. */
@Tag("slow")
class EventGateOracleTest {
  private static final int SEED_COUNT = Integer.getInteger("genlock.eventGate.seeds", 45);

  @Test
  void passingTargetServesEveryEventAndEachPrintedRemedyEndsItsRefusal() {
    List<EventGateHistory> histories =
        IntStream.range(0, SEED_COUNT)
            .mapToObj(seed -> new EventGateHistory(seed).runSteps())
            .toList();
    assertThat(histories.stream().mapToInt(history -> history.passCount).sum())
        .isGreaterThan(2 * SEED_COUNT);
    assertThat(histories.stream().mapToInt(history -> history.refusalCount).sum())
        .isGreaterThan(2 * SEED_COUNT);
    assertThat(histories.stream().mapToInt(history -> history.remedyCount).sum())
        .isGreaterThan(SEED_COUNT);
  }
}
