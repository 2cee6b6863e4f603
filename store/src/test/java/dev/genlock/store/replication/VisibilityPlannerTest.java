package dev.genlock.store.replication;

import static dev.genlock.store.replication.EntryVisibilityTest.MILLI_NANOS;
import static dev.genlock.store.replication.EntryVisibilityTest.REFERENCE_ID;
import static dev.genlock.store.replication.ReplicaFixture.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.disk.DiskPressure;
import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.replication.PeerMessage.CommitQuery;
import dev.genlock.store.replication.PeerMessage.Confirmation;
import dev.genlock.store.replication.PeerMessage.Decision;
import dev.genlock.store.replication.PeerMessage.ReferenceTime;
import dev.genlock.store.replication.PeerMessage.Schedule;
import dev.genlock.store.replication.PeerMessage.WitnessQuery;
import dev.genlock.store.state.LogEntry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The primary "a" of term 1, whose followers "b" and "c" have the replica ids 20 and 30. */
class VisibilityPlannerTest {
  private static final VisibilitySettings ALWAYS = new VisibilitySettings(0, 0, 100 * MILLI_NANOS);

  @Test
  void entryCommitsAtTheTimeThatItsDecisionFixed() {
    try (ReplicaFixture fixture = startWithEntry(ALWAYS)) {
      acknowledgeByVoters(fixture, 3);
      ReferenceTime visibleAt = fixture.listSent("b", Decision.class).getLast().visibleAt();
      fixture.advanceTo(50 * MILLI_NANOS);
      fixture.deliverMessage("b", new Confirmation(SHARD_ID, 1, 3));

      fixture.advanceTo(visibleAt.nanos());
      assertThat(fixture.replica.getPrimary().isIdle()).isFalse();
      fixture.advanceTo(visibleAt.nanos() + 2 * MILLI_NANOS);
      assertThat(fixture.replica.getPrimary().isIdle()).isTrue();
    }
  }

  @Test
  void postponementsKeepTheReference() {
    try (ReplicaFixture fixture = startWithEntry(ALWAYS)) {
      fixture.referenceId = REFERENCE_ID + 1;

      fixture.advanceTo(500 * MILLI_NANOS);

      assertThat(listTimes(fixture))
          .extracting(ReferenceTime::referenceId)
          .containsOnly(REFERENCE_ID);
      assertThat(listTimes(fixture).getLast().nanos()).isGreaterThan(600 * MILLI_NANOS);
    }
  }

  /** The primary's upper bound falls when its reference answers again. */
  @Test
  void postponementNeverAdvancesTheTime() {
    try (ReplicaFixture fixture = startWithoutEntry(ALWAYS)) {
      fixture.advanceTo(40 * MILLI_NANOS);
      fixture.referenceId = 0;
      fixture.advanceTo(230 * MILLI_NANOS);
      fixture.replica.getPrimary().append(EntryVisibilityTest.createWrite());
      fixture.referenceId = REFERENCE_ID;
      fixture.session.getReferenceClocks().trackReference(REFERENCE_ID + 1);

      fixture.advanceTo(250 * MILLI_NANOS);

      assertThat(listTimes(fixture))
          .hasSizeGreaterThan(2)
          .extracting(ReferenceTime::nanos)
          .isSorted();
    }
  }

  @Test
  void entryOfASmallShardGetsATimeOnlyIfItStallsAndIsRead() {
    try (ReplicaFixture fixture = startWithEntry(VisibilitySettings.DEFAULT)) {
      fixture.deliverMessage("b", new CommitQuery(SHARD_ID, 1, 1));
      fixture.deliverMessage("b", new CommitQuery(SHARD_ID, 1, 2));
      fixture.advanceTo(100 * MILLI_NANOS);
      assertThat(listTimes(fixture)).isEmpty();

      // The first of these makes the primary query the clocks.
      fixture.deliverMessage("b", new CommitQuery(SHARD_ID, 1, 3));
      fixture.deliverMessage("b", new CommitQuery(SHARD_ID, 1, 4));

      assertThat(listTimes(fixture)).isNotEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"8, 0, true", "16, 48, true", "4, 60, false", "0, 64, false"})
  void entryOfASmallShardGetsATimeWhileItWritesOverAnEighthOfTheReadRows(
      int writtenRowReadCount, int otherRowReadCount, boolean hasTime) {
    try (ReplicaFixture fixture = startWithoutEntry(VisibilitySettings.DEFAULT)) {
      byte[] key = KeyCodec.encodeInt64(1);
      RowBlockWriter rows = new RowBlockWriter();
      rows.append(7, key, 0, key.length, new byte[0], 0, 0);
      for (int index = 3; index < 8 && listTimes(fixture).isEmpty(); index++) {
        for (int count = 0; count < writtenRowReadCount + otherRowReadCount; count++) {
          long hash = KeyHash.computeInt64(count < writtenRowReadCount ? 1 : 2);
          fixture.replica.getState().getReadSamples().addRead(7, hash);
        }
        fixture
            .replica
            .getPrimary()
            .append(new LogEntry.Content(0, List.of(), new RowBlockWriter(), rows));
        acknowledgeByVoters(fixture, index);
        fixture.deliverMessage("b", new Confirmation(SHARD_ID, 1, index));
      }

      assertThat(listTimes(fixture).isEmpty()).isNotEqualTo(hasTime);
    }
  }

  @Test
  void newPrimaryEndsItsPromisesWithASecondEntry() {
    try (ReplicaFixture fixture = new ReplicaFixture("a")) {
      fixture.startTerm(1, "a", List.of());
      fixture.deliverMessage("b", new WitnessQuery(SHARD_ID, 9, 1, 100 * MILLI_NANOS, 0));

      acknowledgeByVoters(fixture, 1);
      assertThat(fixture.replica.isLeading()).isFalse();

      acknowledgeByVoters(fixture, 2);
      assertThat(fixture.replica.isLeading()).isTrue();
    }
  }

  /** Commits two entries. The second makes a scheduling primary query the clocks. */
  private static ReplicaFixture startWithoutEntry(VisibilitySettings settings) {
    ReplicaFixture fixture = new ReplicaFixture("a", settings);
    fixture.referenceId = REFERENCE_ID;
    fixture.startTerm(1, "a", List.of());
    acknowledgeByVoters(fixture, 1);
    fixture.replica.getPrimary().append(EntryVisibilityTest.createWrite());
    acknowledgeByVoters(fixture, 2);
    fixture.deliverMessage("b", new Confirmation(SHARD_ID, 1, 2));
    return fixture;
  }

  private static ReplicaFixture startWithEntry(VisibilitySettings settings) {
    ReplicaFixture fixture = startWithoutEntry(settings);
    fixture.replica.getPrimary().append(EntryVisibilityTest.createWrite());
    return fixture;
  }

  private static List<ReferenceTime> listTimes(ReplicaFixture fixture) {
    return fixture.listSent("b", Schedule.class).stream().map(Schedule::visibleAt).toList();
  }

  private static void acknowledgeByVoters(ReplicaFixture fixture, long index) {
    fixture.deliverMessage(
        "b", new Ack(SHARD_ID, 1, 20, 1, ReplicaKind.VOTER, true, index, DiskPressure.NONE));
    fixture.deliverMessage(
        "c", new Ack(SHARD_ID, 1, 30, 1, ReplicaKind.VOTER, true, index, DiskPressure.NONE));
  }
}
