package dev.genlock.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class OverloadRunTest {
  @Test
  void recoveryNeedsOneWholeSecondWithinTheLimits() {
    assertThat(OverloadRun.findRecoverySeconds(createWindows("++++-"))).isZero();
    assertThat(OverloadRun.findRecoverySeconds(createWindows("-+++-++++"))).isEqualTo(1.25);
    assertThat(OverloadRun.findRecoverySeconds(createWindows("--+++"))).isNull();
  }

  /** Returns a window for each character, of which {@code +} passed. */
  private static List<RunSummary.Window> createWindows(String verdicts) {
    return verdicts
        .chars()
        .mapToObj(verdict -> new RunSummary.Window(verdict == '+', null, null, null, 1, null))
        .toList();
  }
}
