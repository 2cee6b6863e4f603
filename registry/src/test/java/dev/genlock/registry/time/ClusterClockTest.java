package dev.genlock.registry.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.registry.testing.ManualLoop;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long HOUR_MICROS = 3_600_000_000L;

  private final ManualLoop loop = new ManualLoop();
  private final ClusterClock clock = new ClusterClock(loop, () -> false);

  @Test
  void ownWrongClockDoesNotSetTheTime() {
    loop.setWallErrorMicros(HOUR_MICROS);

    exchange(0L);
    assertThat(clock.isKnown()).isFalse();

    exchange(0L, 0L);
    assertThat(getErrorMicros()).isZero();
  }

  @Test
  void twoClocksSufficeIfTheyAgreeOrOneNodeKnowsTheTime() {
    exchange(20_000L);
    assertThat(getErrorMicros()).isEqualTo(10_000);

    ClusterClock restarted = new ClusterClock(loop, () -> false);
    long trueMicros = loop.getTrueTimeMicros();
    restarted.recordReading("peer", loop.getNanoTime(), trueMicros + HOUR_MICROS, trueMicros);
    restarted.adjust();
    assertThat(restarted.getTimeMicros()).isEqualTo(trueMicros);
  }

  @Test
  void oneRandomlySteppingClockNeverMovesTheTimeWhilePeersComeAndGo() {
    Random random = new Random(5);
    exchange(0L, 0L);
    for (int wrongIndex = 0; wrongIndex < 2; wrongIndex++) {
      for (int round = 0; round < 200; round++) {
        long errorMicros = random.nextLong(-HOUR_MICROS, HOUR_MICROS);
        loop.setWallErrorMicros(wrongIndex == 0 ? errorMicros : 0);
        Long[] peerErrors = {wrongIndex == 1 ? errorMicros : 0L, 0L};
        Long[] reachable = Arrays.copyOf(peerErrors, random.nextInt(3));
        for (int step = random.nextInt(40); step >= 0; step--) {
          exchange(reachable);
          assertThat(getErrorMicros()).isZero();
        }
      }
    }
  }

  @Test
  void followsAMajorityBackwardsWithoutDecreasing() {
    exchange(0L, 0L);
    loop.setWallErrorMicros(-2_000_000);
    long previousMicros = clock.getTimeMicros();

    for (int step = 0; step < 20; step++) {
      exchange(-2_000_000L, 0L);
      assertThat(clock.getTimeMicros()).isGreaterThan(previousMicros);
      previousMicros = clock.getTimeMicros();
    }

    assertThat(getErrorMicros()).isEqualTo(-2_000_000);
  }

  @Test
  void staysAtOrAfterTheTimeOfCommittedEntries() {
    clock.observeCommittedTime(loop.getTrueTimeMicros() + HOUR_MICROS);

    exchange(0L, 0L);

    assertThat(clock.getTimeMicros()).isGreaterThanOrEqualTo(ManualLoop.START_MICROS + HOUR_MICROS);
  }

  @Test
  void ownCommitsDoNotUndoACorrection() {
    exchange(0L, 0L);
    loop.setWallErrorMicros(-2_000_000);

    for (int step = 0; step < 4; step++) {
      loop.pauseForMillis(1000);
      long entryMicros = clock.getTimeMicros();
      exchange(-2_000_000L, 0L);
      clock.observeCommittedTime(entryMicros);
    }

    assertThat(getErrorMicros()).isEqualTo(-2_000_000);
  }

  @Test
  void advancesFromACommittedTimeThatIsAheadOfAllWallClocks() {
    clock.observeCommittedTime(loop.getTrueTimeMicros() + HOUR_MICROS);
    exchange(0L, 0L);
    long entryMicros = clock.getTimeMicros();
    clock.observeCommittedTime(entryMicros);

    exchange(0L, 0L);

    assertThat(clock.getTimeMicros()).isGreaterThan(entryMicros);
  }

  @Test
  void storeNodesExposeTheDriftOfOneOfTwoClocks() {
    exchange(0L);

    for (long driftMicros = 2500; driftMicros <= 1_000_000; driftMicros += 2500) {
      clock.recordTieBreaker("store", loop.getNanoTime(), loop.getTrueTimeMicros() + driftMicros);
      exchange(driftMicros);
    }

    assertThat(getErrorMicros()).isEqualTo(1_000_000);
  }

  @Test
  void storeNodesOnTheSameMachineDoNotConfirmAStep() {
    exchange(0L);
    loop.setWallErrorMicros(HOUR_MICROS);

    clock.recordTieBreaker("store", loop.getNanoTime(), loop.getWallTimeMicros());
    exchange(0L);

    assertThat(getErrorMicros()).isZero();
  }

  @Test
  void ignoresAnAnswerThatWasDelayed() {
    loop.setWallErrorMicros(-HOUR_MICROS);
    exchange(0L, 0L);
    long sentNanos = loop.getNanoTime();
    loop.pauseForMillis(10_000);

    for (int port = 0; port < 2; port++) {
      clock.recordReading(
          "peer:" + port, sentNanos, loop.getTrueTimeMicros(), ClusterClock.UNKNOWN);
    }
    clock.adjust();

    assertThat(getErrorMicros()).isZero();
  }

  /** Lets one polling interval pass, and reads peers whose wall clocks have these errors. */
  private void exchange(Long... peerErrorsMicros) {
    loop.pauseForMillis(250);
    for (int port = 0; port < peerErrorsMicros.length; port++) {
      long wallMicros = loop.getTrueTimeMicros() + peerErrorsMicros[port];
      clock.recordReading("peer:" + port, loop.getNanoTime(), wallMicros, ClusterClock.UNKNOWN);
    }
    clock.adjust();
  }

  private long getErrorMicros() {
    return clock.getTimeMicros() - loop.getTrueTimeMicros();
  }
}
