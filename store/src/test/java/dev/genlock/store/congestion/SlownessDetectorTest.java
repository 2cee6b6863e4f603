package dev.genlock.store.congestion;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.control.NodeMessage.SlowCause;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlownessDetectorTest {
  private static final long MILLIS = 1_000_000;

  private final SlownessDetector detector = new SlownessDetector();

  /** Each word is an interval, with the peers of a to e that were late in it. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "own delay, - abcde abcde, true",
    "own packet loss, a - bc - d a - e b, true",
    "one slow peer, a a a a a a a a, false",
    "two slow peers, ab ab ab ab ab ab, false",
    "one late interval, - - abcde, false",
    "the same beside a slow peer, a a a abcde a, false",
    "recovery, abcde abcde abcde abcde - - -, false"
  })
  void findsItsOwnNetworkSlow(String name, String intervals, boolean expected) {
    Map<SlowCause, Long> delays = Map.of();
    for (String lateIds : intervals.split(" ", -1)) {
      for (String nodeId : new String[] {"a", "b", "c", "d", "e"}) {
        detector.recordRoundTrip(nodeId, MILLIS);
        detector.recordRoundTrip(nodeId, lateIds.contains(nodeId) ? 150 * MILLIS : MILLIS);
      }
      delays = detector.endInterval(MILLIS, 0, false);
    }

    assertThat(delays).isEqualTo(expected ? Map.of(SlowCause.NETWORK, 150 * MILLIS) : Map.of());
  }

  /** Each number is an interval's fastest sync in ms. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "slow disk, 1 100 120 110 100, true",
    "slow disk with few writes, 100 - 100 - - 100 100, true",
    "one stall, 1 - - - 900 1, false",
    "some fast syncs, 100 100 2 100 100, false",
    "no more writes, 100 100 100 100 - - - - - - - - - -, false"
  })
  void findsItsDiskSlow(String name, String intervals, boolean expected) {
    Map<SlowCause, Long> delays = Map.of();
    for (String millis : intervals.split(" ", -1)) {
      delays =
          detector.endInterval(
              millis.equals("-") ? SlownessDetector.NO_SAMPLE : Long.parseLong(millis) * MILLIS,
              0,
              false);
    }

    assertThat(delays).isEqualTo(expected ? Map.of(SlowCause.DISK, 100 * MILLIS) : Map.of());
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "briefly, 20, false, false",
    "for long, 40, false, true",
    "while joining, 80, true, false"
  })
  void busyLoopIsNeitherASlowNetworkNorASlowDisk(
      String name, int intervalCount, boolean isJoining, boolean expected) {
    Map<SlowCause, Long> delays = Map.of();
    for (int index = 0; index < intervalCount; index++) {
      detector.recordRoundTrip("a", 200 * MILLIS);
      detector.recordRoundTrip("b", 200 * MILLIS);
      delays = detector.endInterval(200 * MILLIS, 120 * MILLIS, isJoining);
    }

    assertThat(delays).isEqualTo(expected ? Map.of(SlowCause.PROCESSOR, 120 * MILLIS) : Map.of());
  }
}
