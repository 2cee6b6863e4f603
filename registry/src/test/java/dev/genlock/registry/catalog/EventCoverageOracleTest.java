package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares watermarks with the saved events. {@code -Dgenlock.coverage.seeds=N} runs more. */
@Tag("slow")
class EventCoverageOracleTest {
  private static final int SEED_COUNT = Integer.getInteger("genlock.coverage.seeds", 120);

  @Test
  void watermarkCoversOnlySavedEventsAndAllOfThemOnceTheHolesAreLoaded() {
    List<EventCoverageHistory> histories = runHistories(false);

    assertThat(histories.stream().filter(history -> history.repairCount > 0).count())
        .isGreaterThan(SEED_COUNT / 3);
    assertThat(histories.stream().filter(history -> history.repairCount == 0).count())
        .isGreaterThan(SEED_COUNT / 20);
  }

  @Test
  void mergeLoadWithoutAPeriodCountsIfItContinuesTheHistoryAndHidesNoHole() {
    List<EventCoverageHistory> histories = runHistories(true);

    assertThat(histories.stream().filter(history -> history.repairCount > 0).count())
        .isGreaterThan(SEED_COUNT / 3);
    assertThat(histories.stream().filter(history -> history.continuingMergeCount > 0).count())
        .isGreaterThan(SEED_COUNT / 3);
    assertThat(histories.stream().filter(history -> history.skippingMergeCount > 0).count())
        .isGreaterThan(SEED_COUNT / 3);
  }

  private static List<EventCoverageHistory> runHistories(boolean hasUnstatedLoads) {
    return IntStream.range(0, SEED_COUNT)
        .parallel()
        .mapToObj(seed -> new EventCoverageHistory(seed, hasUnstatedLoads).runSteps())
        .toList();
  }
}
