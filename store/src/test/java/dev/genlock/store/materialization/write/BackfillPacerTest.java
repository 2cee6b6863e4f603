package dev.genlock.store.materialization.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackfillPacerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;
  private static final long PAGE_NANOS = MILLISECOND / 2;

  private final BackfillPacer pacer = new BackfillPacer(0);
  private long nowNanos;

  @Test
  void shareGrowsWhileBackfillsContinueAndRestartsAfterAnIdlePeriod() {
    assertThat(measureShare(SECOND, MILLISECOND)).isBetween(0.03, 0.05);
    measureShare(10 * SECOND, MILLISECOND);
    assertThat(measureShare(SECOND, MILLISECOND)).isBetween(0.19, 0.21);

    nowNanos += 10 * SECOND;

    assertThat(measureShare(SECOND, MILLISECOND)).isBetween(0.03, 0.05);
  }

  @Test
  void spareCpuRaisesTheShareAtOnceAndOnlyWhileItLasts() {
    pacer.setSpareCpu(1);
    assertThat(measureShare(SECOND, MILLISECOND)).isBetween(0.38, 0.42);

    pacer.setSpareCpu(0);
    assertThat(measureShare(SECOND, MILLISECOND)).isLessThan(0.08);
  }

  @Test
  void slowCommitsDoNotLowerTheShare() {
    measureShare(10 * SECOND, MILLISECOND);

    assertThat(measureShare(5 * SECOND, 40 * MILLISECOND)).isBetween(0.19, 0.21);
  }

  @Test
  void pauseWithinAPageDoesNotStopTheBackfill() {
    assertThat(pacer.tryBeginPage(nowNanos)).isTrue();
    nowNanos += 2 * SECOND;
    pacer.endPage(nowNanos);

    assertThat(pacer.tryBeginPage(nowNanos)).isTrue();
  }

  /** Computes every page that the pacer allows, and waits {@code commitNanos} after each entry. */
  private double measureShare(long durationNanos, long commitNanos) {
    long startNanos = nowNanos;
    long usedNanos = 0;
    while (nowNanos - startNanos < durationNanos) {
      while (pacer.tryBeginPage(nowNanos)) {
        nowNanos += PAGE_NANOS;
        usedNanos += PAGE_NANOS;
        pacer.endPage(nowNanos);
      }
      nowNanos += commitNanos;
    }
    return (double) usedNanos / (nowNanos - startNanos);
  }
}
