package dev.genlock.registry.catalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.control.NodeStatus;
import org.junit.jupiter.api.Test;

class CoverageCheckTest {
  private final CoverageCheck check = new CoverageCheck("v@2", "v@1", false, 0.9);

  private static NodeStatus.View createReport(
      long validRowCount, long failedRowCount, double variance) {
    return new NodeStatus.View(1, 0, 0, validRowCount, failedRowCount, variance);
  }

  @Test
  void failedRowsOfTheReplacedGenerationMustBeCovered() {
    assertThat(check.findViolation(createReport(150, 0, 0), createReport(100, 900, 0)))
        .contains("v@2 has 150", "has 1000");
    assertThat(check.findViolation(createReport(150, 0, 0), createReport(0, 1000, 0))).isNotNull();
  }

  @Test
  void onlyAdditionalFailuresAreRefused() {
    assertThat(check.findViolation(createReport(100, 900, 0), createReport(100, 900, 0))).isNull();
    assertThat(check.findViolation(createReport(100, 900, 0), createReport(1000, 0, 0)))
        .contains("v@2 has 100");
  }

  @Test
  void truncatedSamplePassesOnlyBeyondItsMargin() {
    NodeStatus.View empty = createReport(0, 0, 100);
    assertThat(check.findViolation(empty, empty)).contains("too few of the sampled rows");
    assertThat(check.findViolation(createReport(1000, 0, 100), createReport(1000, 0, 100)))
        .isNull();
    assertThat(new CoverageCheck("v@2", "v@1", true, 0.9).findViolation(empty, empty)).isNull();
  }
}
