package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares the gate with an oracle. {@code -Dgenlock.continuity.seeds=N} runs more histories. */
@Tag("slow")
class ContinuityOracleTest {
  private static final int SEED_COUNT = Integer.getInteger("genlock.continuity.seeds", 150);

  @Test
  void gateOpensOnlyIfNoRecordIsMissingAndClosesOnlyAfterAFault() {
    List<ContinuityHistory> histories =
        IntStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> new ContinuityHistory(seed).runSteps())
            .toList();

    assertThat(histories.stream().mapToInt(history -> history.requiredPassCount).sum())
        .isGreaterThan(5 * SEED_COUNT);
    assertThat(histories.stream().mapToInt(history -> history.requiredRefusalCount).sum())
        .isGreaterThan(5 * SEED_COUNT);
  }
}
