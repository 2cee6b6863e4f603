package dev.genlock.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SuspensionMeterTest {
  private long nowMicros;
  private long wallOffsetMicros = 1_800_000_000_000_000L;
  private long pauseMicros;
  private final SuspensionMeter meter =
      new SuspensionMeter(() -> readMicros() * 1000, () -> readMicros() + wallOffsetMicros);

  @Test
  void backwardStepNeitherCountsNorHidesALaterSuspension() {
    wallOffsetMicros += 5_000_000;
    assertThat(meter.getSuspendedNanos()).isEqualTo(5_000_000_000L);
    wallOffsetMicros -= 60_000_000;
    assertThat(meter.getSuspendedNanos()).isEqualTo(5_000_000_000L);
    wallOffsetMicros += 1_000_000;
    assertThat(meter.getSuspendedNanos()).isEqualTo(6_000_000_000L);
  }

  @Test
  void pauseBetweenReadingsIsNoSuspension() {
    pauseMicros = 1_000_000;
    assertThat(meter.getSuspendedNanos()).isZero();
    pauseMicros = 0;
    assertThat(meter.getSuspendedNanos()).isZero();
  }

  @Test
  void smallJumpsAddUp() {
    for (int count = 1; count <= 100; count++) {
      wallOffsetMicros += 500;
      assertThat(meter.getSuspendedNanos()).isEqualTo(count / 4 * 2_000_000L);
    }
  }

  private long readMicros() {
    nowMicros += pauseMicros;
    return nowMicros;
  }
}
