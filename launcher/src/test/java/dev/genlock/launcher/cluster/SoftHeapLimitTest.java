package dev.genlock.launcher.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SoftHeapLimitTest {
  @ParameterizedTest
  @CsvSource({"50, 192", "150, 300", "400, 592", "2000, 2500"})
  void limitLeavesHeadroomAboveTheUsedHeap(long usedMib, long expectedMib) {
    assertThat(SoftHeapLimit.computeLimitBytes(usedMib << 20)).isEqualTo(expectedMib << 20);
  }
}
