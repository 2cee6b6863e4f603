package dev.genlock.registry.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.registry.testing.ManualLoop;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClusterClockTest {
  private static final long HOUR_MICROS = 3_600_000_000L;

  private final ManualLoop loop = new ManualLoop();
  private ClusterClock.Members members = new ClusterClock.Members(3, 0, List.of("other"), true);
  private final ClusterClock clock = new ClusterClock(loop, () -> members);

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

    ClusterClock restarted = new ClusterClock(loop, () -> members);
    long trueMicros = loop.getTrueTimeMicros();
    restarted.recordReading(
        "peer", loop.getNanoTime(), getMachineNanos(1), trueMicros + HOUR_MICROS, trueMicros);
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
      clock.recordStoreReading(
          "store", loop.getNanoTime(), getMachineNanos(9), loop.getTrueTimeMicros() + driftMicros);
      exchange(driftMicros);
    }

    assertThat(getErrorMicros()).isEqualTo(1_000_000);
  }

  @Test
  void storeNodesOnTheSameMachineDoNotConfirmAStep() {
    exchange(0L);
    loop.setWallErrorMicros(HOUR_MICROS);

    clock.recordStoreReading(
        "store", loop.getNanoTime(), getMachineNanos(0), loop.getWallTimeMicros());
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
          "peer:" + port,
          sentNanos,
          getMachineNanos(port + 1),
          loop.getTrueTimeMicros(),
          ClusterClock.UNKNOWN);
    }
    clock.adjust();

    assertThat(getErrorMicros()).isZero();
  }

  @Test
  void twoRegistryNodesOnOneMachineDoNotOutvoteTheThird() {
    exchange(0L, 0L);
    loop.setWallErrorMicros(HOUR_MICROS);
    assertThat(clock.confirmTime()).isFalse();

    loop.pauseForMillis(250);
    recordPeerOnOwnMachine("peer:1");
    exchange(0L);

    assertThat(clock.confirmTime()).isTrue();
    assertThat(getErrorMicros()).isZero();
  }

  @Test
  void startWaitsForThePeerOnAnotherMachine() {
    loop.setWallErrorMicros(HOUR_MICROS);

    recordPeerOnOwnMachine("peer:1");
    assertThat(clock.isKnown()).isFalse();
    exchange(0L);
    assertThat(clock.isKnown()).isFalse();

    clock.recordStoreReading(
        "store", loop.getNanoTime(), getMachineNanos(9), loop.getTrueTimeMicros());
    clock.adjust();
    assertThat(getErrorMicros()).isZero();
  }

  @Test
  void followerIgnoresAStepOfItsMachineWhileTheLeaderCommits() {
    recordPeerOnOwnMachine("peer:0");
    recordPeerOnOwnMachine("peer:1");
    loop.setWallErrorMicros(60_000_000);

    for (int step = 0; step < 240; step++) {
      loop.pauseForMillis(250);
      recordPeerOnOwnMachine("peer:0");
      clock.observeCommittedTime(loop.getTrueTimeMicros());
    }

    assertThat(getErrorMicros()).isZero();
  }

  @Test
  void machineThatBootsFirstDoesNotSetTheTimeWithItsOwnStoreNode() {
    loop.setWallErrorMicros(HOUR_MICROS);

    readOwnStoreNodeForSeconds(600);
    exchange(0L);
    assertThat(clock.isKnown()).isFalse();

    exchange(0L, 0L);
    assertThat(getErrorMicros()).isZero();
  }

  @Test
  void machineThatIsCutOffWithItsOwnStoreNodeFollowsNoStep() {
    exchange(0L, 0L);
    readOwnStoreNodeForSeconds(10);
    loop.setWallErrorMicros(60_000_000);

    readOwnStoreNodeForSeconds(60);

    assertThat(getErrorMicros()).isZero();
  }

  @Test
  void soleNodeWaitsForOtherHostsForATenthOfTheTimeSinceItsLastCommit() {
    members = new ClusterClock.Members(1, 3, List.of("other"), true);
    clock.observeCommittedTime(loop.getTrueTimeMicros() - HOUR_MICROS);

    readOwnStoreNodeForSeconds(350);
    assertThat(clock.isKnown()).isFalse();
    assertThat(clock.describeStartWait()).matches("waiting another \\d\\d s .* \\[other]");
    readOwnStoreNodeForSeconds(60);
    assertThat(getErrorMicros()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "only-machine-starts-with-wrong-clock",
      withExceptions = AssertionError.class)
  void timeReturnsAfterTheOnlyMachineHasStartedWithAWrongClock() {
    members = new ClusterClock.Members(1, 1, List.of(), true);
    loop.setWallErrorMicros(HOUR_MICROS);
    readOwnStoreNodeForSeconds(5);

    loop.setWallErrorMicros(0);
    readOwnStoreNodeForSeconds(60);

    assertThat(getErrorMicros()).isZero();
  }

  private void readOwnStoreNodeForSeconds(int seconds) {
    for (int step = 0; step < 4 * seconds; step++) {
      loop.pauseForMillis(250);
      long nowNanos = loop.getNanoTime();
      clock.recordStoreReading("store", nowNanos, nowNanos, loop.getWallTimeMicros());
      clock.adjust();
    }
  }

  private void recordPeerOnOwnMachine(String peer) {
    long nowNanos = loop.getNanoTime();
    clock.recordReading(peer, nowNanos, nowNanos, loop.getWallTimeMicros(), ClusterClock.UNKNOWN);
    clock.adjust();
  }

  /** Returns the monotonic time of a machine. Index 0 is the own machine. */
  private long getMachineNanos(int machineIndex) {
    return loop.getNanoTime() + machineIndex * 60_000_000_000L;
  }

  /** Lets one polling interval pass, and reads peers whose wall clocks have these errors. */
  private void exchange(Long... peerErrorsMicros) {
    loop.pauseForMillis(250);
    for (int port = 0; port < peerErrorsMicros.length; port++) {
      long wallMicros = loop.getTrueTimeMicros() + peerErrorsMicros[port];
      clock.recordReading(
          "peer:" + port,
          loop.getNanoTime(),
          getMachineNanos(port + 1),
          wallMicros,
          ClusterClock.UNKNOWN);
    }
    clock.adjust();
  }

  private long getErrorMicros() {
    return clock.getTimeMicros() - loop.getTrueTimeMicros();
  }
}
