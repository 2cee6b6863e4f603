package dev.genlock.harness.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryClockTest {
  @ParameterizedTest
  @CsvSource({"13500, moved by +13", "-13500, moved by -13"})
  void stepOfTheWallClockIsNamed(long stepMillis, String expectedText) {
    HistoryClock clock =
        new HistoryClock(HistoryClock.create().offsetNanos() - stepMillis * 1_000_000);

    assertThat(clock.describeWallClockStep().orElseThrow()).contains(expectedText);
  }

  @Test
  void newClockAgreesWithTheWallClock() {
    assertThat(HistoryClock.create().describeWallClockStep()).isEmpty();
  }
}
