package dev.genlock.store.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.DelegateTerm;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.RegistryMessage.DelegateGrant;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelegateRoundTest {
  private static final long FIRST_EPOCH = 7;

  private final DelegateRound round =
      new DelegateRound(
          9,
          new DelegateTerm(
              FIRST_EPOCH,
              IntStream.range(0, 5)
                  .mapToObj(index -> new DelegateTerm.Member("n" + index, 1, false))
                  .toList()),
          new SendTime(0, 0));

  @Test
  void repeatedGrantsAndThoseOfSuccessorsDoNotCount() {
    addGrant(0, 1, true, 0, 0);
    addGrant(1, 1, true, 0, 0);
    addGrant(1, 1, true, 0, 0);
    addGrant(2, 2, true, 0, 0);
    assertThat(round.hasReaderMajority()).isFalse();

    addGrant(3, 1, true, 0, 0);

    assertThat(round.hasMajority()).isTrue();
    assertThat(round.hasFullQuorum()).isFalse();
  }

  @Test
  void grantOfADelegateWithALaterEpochCountsOnlyForTheReaderLease() {
    IntStream.range(0, 5).forEach(index -> addGrant(index, 1, index < 2, FIRST_EPOCH, 0));

    assertThat(round.hasReaderMajority()).isTrue();
    assertThat(round.hasMajority()).isFalse();
    assertThat(round.hasFullQuorumOfPledges()).isFalse();
  }

  @Test
  void pledgeOfAnEarlierTermDoesNotCount() {
    IntStream.range(0, 4).forEach(index -> addGrant(index, 1, true, FIRST_EPOCH - index / 3, 0));
    assertThat(round.hasFullQuorum()).isTrue();
    assertThat(round.hasFullQuorumOfPledges()).isFalse();

    addGrant(4, 1, true, FIRST_EPOCH, 0);

    assertThat(round.hasFullQuorumOfPledges()).isTrue();
  }

  /** The times are in milliseconds after the estimate. */
  @ParameterizedTest
  @CsvSource({
    "10 20 9000, 20",
    "9000 9010 0, 9000",
    "9000 9010, 9000",
    "10 9000, 10",
    "10, 10",
    "9000,",
    "-9000 9000,"
  })
  void oneWrongWallClockDoesNotMoveClusterTime(String wallTimes, Long expected) {
    String[] times = wallTimes.split(" ", -1);
    for (int index = 0; index < times.length; index++) {
      addGrant(index, 1, true, 0, 1000 * Long.parseLong(times[index]));
    }

    assertThat(round.findClusterTimeMicros(0, 0))
        .isEqualTo(expected == null ? OptionalLong.empty() : OptionalLong.of(1000 * expected));
  }

  private void addGrant(
      int index, long incarnation, boolean coversEpoch, long pledgedEpoch, long wallTimeMicros) {
    Roster.Reader delegate = new Roster.Reader("n" + index, incarnation);
    round.tryAddGrant(
        new DelegateGrant(1, delegate, coversEpoch, pledgedEpoch, 0, wallTimeMicros), 0, 0);
  }
}
