package dev.genlock.store.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompilationMonitorTest {
  private final CompilationMonitor monitor = new CompilationMonitor();
  private long compilationMillis;

  private void recordSamples(long durationMillis, boolean isServing, int compilerPercent) {
    for (int i = 0; i < durationMillis / CompilationMonitor.SAMPLE_INTERVAL_MILLIS; i++) {
      compilationMillis += CompilationMonitor.SAMPLE_INTERVAL_MILLIS * compilerPercent / 100;
      monitor.recordSample(isServing, compilationMillis);
    }
  }

  @Test
  void becomesSteadyOnceTheCompilersAreMostlyIdleAndStaysSo() {
    recordSamples(10_000, true, 70);
    recordSamples(1000, true, 10);
    assertThat(monitor.isSteady()).isFalse();

    recordSamples(1000, true, 10);
    assertThat(monitor.isSteady()).isTrue();

    recordSamples(3000, true, 100);
    assertThat(monitor.isSteady()).isTrue();
  }

  @Test
  void idleCompilersCountOnlyWhileTheNodeServes() {
    recordSamples(1500, true, 0);
    recordSamples(60_000, false, 0);
    recordSamples(1500, true, 0);
    assertThat(monitor.isSteady()).isFalse();

    recordSamples(5000, true, 90);
    assertThat(monitor.isSteady()).isFalse();
  }

  @Test
  void busyCompilersDelayItByAtMostThirtySeconds() {
    recordSamples(30_000, true, 100);
    assertThat(monitor.isSteady()).isFalse();

    recordSamples(250, true, 100);
    assertThat(monitor.isSteady()).isTrue();
  }
}
