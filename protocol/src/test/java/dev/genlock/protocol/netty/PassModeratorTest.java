package dev.genlock.protocol.netty;

import static dev.genlock.protocol.netty.PassModerator.INTERVAL_NANOS;
import static dev.genlock.protocol.netty.PassModerator.MAX_PASS_SPACING_NANOS;
import static dev.genlock.protocol.netty.PassModerator.MIN_FRAMES_PER_INTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PassModeratorTest {
  private static final long PASS_NANOS = 300_000;

  private final PassModerator moderator = new PassModerator();

  private long runPass(long startNanos, int frameCount, long passNanos) {
    moderator.recordFrames(frameCount, startNanos);
    return moderator.endPass(startNanos + passNanos);
  }

  @Test
  void lightlyLoadedLoopNeverSleeps() {
    for (int i = 0; i < 5; i++) {
      assertThat(runPass(i * INTERVAL_NANOS, MIN_FRAMES_PER_INTERVAL - 1, PASS_NANOS)).isZero();
    }
  }

  @Test
  void busyLoopSleepsWithinThePassSpacingUnlessItIsSaturated() {
    runPass(0, MIN_FRAMES_PER_INTERVAL, PASS_NANOS);

    assertThat(runPass(INTERVAL_NANOS, 1, PASS_NANOS))
        .isBetween(1L, MAX_PASS_SPACING_NANOS - PASS_NANOS);
    assertThat(runPass(INTERVAL_NANOS + MAX_PASS_SPACING_NANOS, 1, MAX_PASS_SPACING_NANOS))
        .isZero();
  }

  @Test
  void firstFrameAfterAnIdlePeriodCausesNoSleep() {
    runPass(0, MIN_FRAMES_PER_INTERVAL, PASS_NANOS);

    assertThat(runPass(10 * INTERVAL_NANOS, 1, PASS_NANOS)).isZero();
  }
}
