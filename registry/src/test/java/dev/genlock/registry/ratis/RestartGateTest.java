package dev.genlock.registry.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestartGateTest {
  private static final LogPosition ANY_CANDIDATE = new LogPosition(99, 99, 99);

  private final RestartGate gate = new RestartGate();

  @Test
  void oneOfThreeMustHearFromBothOthers() {
    gate.tryOpen(createAddresses(2), List.of(createReport(0, LogPosition.EMPTY)), Long.MAX_VALUE);

    assertThat(gate.isOpen()).isFalse();
    assertThat(gate.permitsVote(ANY_CANDIDATE, true)).isFalse();
  }

  @Test
  void oneOfFiveMustHearFromThreeIntactDisksAfterTheSettlingTime() {
    List<MemberReport> reports = new ArrayList<>();
    reports.add(createReport(0, LogPosition.EMPTY));
    reports.add(createReport(1, LogPosition.EMPTY));
    Member newDisk = new Member(new Address("peer", 2), 1, "new");
    reports.add(
        new MemberReport(newDisk, List.of(), List.of(), List.of(), LogPosition.EMPTY, false));
    gate.tryOpen(createAddresses(4), reports, RestartGate.SETTLING_NANOS);
    assertThat(gate.isOpen()).isFalse();

    reports.set(2, createReport(2, new LogPosition(1, 1, 40), true));
    gate.tryOpen(createAddresses(4), reports, RestartGate.SETTLING_NANOS - 1);
    assertThat(gate.isOpen()).isFalse();

    gate.tryOpen(createAddresses(4), reports, RestartGate.SETTLING_NANOS);
    assertThat(gate.isOpen()).isTrue();
  }

  @Test
  void supportsOnlyLaterTermsAndLogsAsNewAsTheNewestReported() {
    gate.tryOpen(
        createAddresses(2),
        List.of(
            createReport(0, new LogPosition(7, 4, 90)), createReport(1, new LogPosition(5, 5, 40))),
        0);

    assertThat(gate.permitsVote(new LogPosition(8, 5, 40), false)).isTrue();
    assertThat(gate.permitsVote(new LogPosition(7, 5, 40), false)).isFalse();
    assertThat(gate.permitsVote(new LogPosition(7, 5, 40), true)).isTrue();
    assertThat(gate.permitsVote(new LogPosition(8, 5, 39), false)).isFalse();
    assertThat(gate.permitsVote(new LogPosition(8, 4, 90), true)).isFalse();
  }

  private static Set<Address> createAddresses(int count) {
    return IntStream.range(0, count)
        .mapToObj(port -> new Address("peer", port))
        .collect(Collectors.toSet());
  }

  private static MemberReport createReport(int port, LogPosition position) {
    return createReport(port, position, false);
  }

  private static MemberReport createReport(int port, LogPosition position, boolean leading) {
    return createReport(port, position, leading, 5);
  }

  private static MemberReport createReport(
      int port, LogPosition position, boolean leading, int voterCount) {
    List<Member> voters =
        IntStream.range(0, voterCount)
            .mapToObj(index -> new Member(new Address("peer", index), 1, "disk"))
            .toList();
    return new MemberReport(voters.get(port), List.of(), voters, voters, position, leading);
  }

  /** Such a node lists itself even while its own gate is closed. */
  @Test
  void oneOfFiveDoesNotCountADiskFromBeforeTheGrowth() {
    LogPosition position = new LogPosition(1, 1, 40);
    List<MemberReport> reports =
        List.of(
            createReport(0, position, false, 3),
            createReport(1, position),
            createReport(2, position, true));

    gate.tryOpen(createAddresses(4), reports, RestartGate.SETTLING_NANOS);

    assertThat(gate.isOpen()).isFalse();
  }

  /** A silent leader counts what the previous process acknowledged for its whole term. */
  @Test
  void timeAloneDoesNotOpenTheGateWhileTheLeaderIsSilent() {
    LogPosition followerPosition = new LogPosition(1, 1, 40);
    List<MemberReport> reports =
        IntStream.range(0, 3).mapToObj(port -> createReport(port, followerPosition)).toList();

    gate.tryOpen(createAddresses(4), reports, RestartGate.SETTLING_NANOS);

    assertThat(gate.permitsVote(new LogPosition(2, 1, 40), false)).isFalse();
  }

  @Test
  void opensWithoutTheLeaderOnceThreeVotersHaveFencedItsTerm() {
    List<MemberReport> reports = new ArrayList<>();
    IntStream.range(0, 3)
        .forEach(port -> reports.add(createReport(port, new LogPosition(1, 1, 40))));
    for (int port = 0; port < 3; port++) {
      gate.tryOpen(createAddresses(4), reports, RestartGate.SETTLING_NANOS);
      assertThat(gate.isOpen()).isFalse();
      assertThat(gate.getFloor().currentTerm()).isEqualTo(2);
      reports.set(port, createReport(port, new LogPosition(2, 1, 41)));
    }

    gate.tryOpen(createAddresses(4), reports, RestartGate.SETTLING_NANOS);

    assertThat(gate.getFloor()).isEqualTo(new LogPosition(2, 1, 41));
  }
}
