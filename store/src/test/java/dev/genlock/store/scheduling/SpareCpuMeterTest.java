package dev.genlock.store.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpareCpuMeterTest {
  private static final long TICK_NANOS = 50_000_000;

  private long cpuNanos;
  private long nowNanos;
  private final SpareCpuMeter meter = new SpareCpuMeter(() -> cpuNanos, () -> nowNanos, 4);

  @Test
  void idleNodeGivesUpItsSpareTimeWithinHalfASecondOfSaturation() {
    assertThat(runTicks(20, 1.0)).isOne();
    assertThat(runTicks(10, 4.0)).isZero();
    assertThat(runTicks(40, 2.7)).isBetween(0.45, 0.55);
  }

  /** Returns the last result. */
  private double runTicks(int tickCount, double usedProcessors) {
    double spareCpu = -1;
    for (int tick = 0; tick < tickCount; tick++) {
      nowNanos += TICK_NANOS;
      cpuNanos += (long) (usedProcessors * TICK_NANOS);
      spareCpu = meter.measureSpareCpu();
    }
    return spareCpu;
  }
}
