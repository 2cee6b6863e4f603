package dev.genlock.store.replication;

import static dev.genlock.store.replication.ReplicaFixture.CACHE_ID;
import static dev.genlock.store.replication.ReplicaFixture.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.replication.PeerMessage.Append;
import dev.genlock.store.replication.PeerMessage.CommitQuery;
import dev.genlock.store.replication.PeerMessage.CommitWitness;
import dev.genlock.store.replication.PeerMessage.Confirmation;
import dev.genlock.store.replication.PeerMessage.Decision;
import dev.genlock.store.replication.PeerMessage.ReferenceTime;
import dev.genlock.store.replication.PeerMessage.Schedule;
import dev.genlock.store.replication.PeerMessage.WitnessList;
import dev.genlock.store.replication.PeerMessage.WitnessQuery;
import dev.genlock.store.replication.PeerMessage.WitnessReply;
import dev.genlock.store.state.DueApply;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.TableCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * At time 0 a reader receives entry 2 of term 1 from the primary "a". Its witnesses are "b" and
 * "c". The reference clock shows the local time, and answers only where a test says so.
 */
class EntryVisibilityTest {
  static final long MILLI_NANOS = 1_000_000;
  static final long REFERENCE_ID = 7;

  private static final int TABLE_ID = 5;
  private static final ReferenceTime VISIBLE_AT =
      new ReferenceTime(REFERENCE_ID, 100 * MILLI_NANOS);

  private final ReplicaFixture fixture = new ReplicaFixture(CACHE_ID);

  /** Returns content that makes every key of a table pending. */
  static LogEntry.Content createWrite() {
    RowBlockWriter noRows = new RowBlockWriter();
    TableCommand command = new TableCommand(TableCommand.Kind.SWITCH_VERSION, TABLE_ID, 0);
    return new LogEntry.Content(0, List.of(command), noRows, noRows);
  }

  @BeforeEach
  void receiveEntry() {
    fixture.startTerm(1, "a", List.of(CACHE_ID));
    deliverEntry("a", 1, 1, 0);
    deliverEntry("a", 1, 2, 1);
    List<CommitWitness> witnesses = List.of(new CommitWitness("b", 20), new CommitWitness("c", 30));
    fixture.deliverMessage("a", new WitnessList(SHARD_ID, 1, 2, witnesses));
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  /** Without further samples, the time lies between the local times 98.02 and 102.02 ms. */
  @Test
  void readIsServedBeforeTheTimeAndHeldWhileItIsUncertain() {
    deliverWithClockSample(new Schedule(SHARD_ID, 1, 2, VISIBLE_AT, true));
    fixture.advanceTo(98 * MILLI_NANOS);
    assertThat(isPending()).isFalse();
    assertThat(fixture.startRead()).containsExactly(true);

    fixture.advanceTo(99 * MILLI_NANOS);
    assertThat(isPending()).isTrue();
    assertThat(fixture.replica.getState().getPendingKeys().holdsReads()).isTrue();
    List<Boolean> read = fixture.startRead();
    fixture.advanceTo(102 * MILLI_NANOS);
    assertThat(read).isEmpty();

    fixture.advanceTo(103 * MILLI_NANOS);
    assertThat(read).containsExactly(true);
    assertThat(getCommitIndex()).isEqualTo(2);
    assertThat(fixture.listSent("a", CommitQuery.class)).isEmpty();
  }

  @Test
  void applyIsDueFromTheEndOfTheHidingUntilItHasEnded() {
    deliverWithClockSample(new Schedule(SHARD_ID, 1, 2, VISIBLE_AT, true));
    fixture.advanceTo(98 * MILLI_NANOS);
    assertThat(getDueApply().isDue()).isFalse();
    assertThat(addApplyListener()).containsExactly(1L);

    fixture.advanceTo(99 * MILLI_NANOS);
    assertThat(getDueApply().isDue()).isTrue();
    List<Long> notifiedIndexes = addApplyListener();
    fixture.advanceTo(103 * MILLI_NANOS);

    assertThat(notifiedIndexes).containsExactly(2L);
    assertThat(getDueApply().isDue()).isFalse();
  }

  @Test
  void applyOfAnEntryWithoutADecisionIsDueOnlyWhileItRuns() {
    deliverWithClockSample(new Schedule(SHARD_ID, 1, 2, VISIBLE_AT, false));
    fixture.advanceTo(150 * MILLI_NANOS);
    List<Boolean> wasDue = new ArrayList<>(List.of(getDueApply().isDue()));
    fixture.replica.getLog().addCommitListener(_ -> wasDue.add(getDueApply().isDue()));

    deliverEntry("a", 1, 3, 2);
    wasDue.add(getDueApply().isDue());

    assertThat(wasDue).containsExactly(false, true, false);
  }

  @Test
  void listenerOfAnApplyThatNeverHappensIsNotifiedByATickOrTheClose() {
    deliverWithClockSample(new Schedule(SHARD_ID, 1, 2, VISIBLE_AT, true));
    fixture.advanceTo(99 * MILLI_NANOS);
    List<Long> beforeTick = addApplyListener();
    fixture.replica.tick(Set.of());
    assertThat(beforeTick).containsExactly(1L);

    List<Long> beforeClose = addApplyListener();
    assertThat(beforeClose).isEmpty();
    fixture.replica.close();
    assertThat(beforeClose).containsExactly(1L);
  }

  @Test
  void undecidedEntryBecomesPendingAtItsTimeUnlessPostponed() {
    deliverWithClockSample(new Schedule(SHARD_ID, 1, 2, VISIBLE_AT, false));
    fixture.advanceTo(150 * MILLI_NANOS);
    assertThat(isPending()).isTrue();
    List<Boolean> read = fixture.startRead();

    ReferenceTime later = new ReferenceTime(REFERENCE_ID, 200 * MILLI_NANOS);
    fixture.deliverMessage("a", new Schedule(SHARD_ID, 1, 2, later, false));
    fixture.deliverMessage("a", new Schedule(SHARD_ID, 1, 2, VISIBLE_AT, false));

    assertThat(isPending()).isFalse();
    assertThat(read).containsExactly(true);
    assertThat(getCommitIndex()).isEqualTo(1);
  }

  @Test
  void timeOfAnUnknownReferenceNeitherHidesNorApplies() {
    ReferenceTime unknown = new ReferenceTime(REFERENCE_ID + 1, VISIBLE_AT.nanos());
    deliverWithClockSample(new Schedule(SHARD_ID, 1, 2, unknown, true));
    assertThat(isPending()).isTrue();

    fixture.advanceTo(500 * MILLI_NANOS);

    assertThat(getCommitIndex()).isEqualTo(1);
  }

  @Test
  void laterEntryEndsTheHiding() {
    deliverWithClockSample(new Schedule(SHARD_ID, 1, 2, VISIBLE_AT, false));

    deliverEntry("b", 2, 3, 1);

    assertThat(isPending()).isTrue();
  }

  @Test
  void witnessReportsItsDecisionInLaterTermsAndAppliesItOnTime() {
    deliverWithClockSample(new Decision(SHARD_ID, 1, 2, getOwnReplicaId(), VISIBLE_AT));
    assertThat(fixture.listSent("a", Confirmation.class)).hasSize(1);
    fixture.startTerm(2, "b", List.of(CACHE_ID));

    fixture.deliverMessage("c", new WitnessQuery(SHARD_ID, 9, 2, MILLI_NANOS, 0));

    Schedule decision = new Schedule(SHARD_ID, 1, 2, VISIBLE_AT, true);
    assertThat(fixture.listSent("c", WitnessReply.class))
        .containsExactly(new WitnessReply(SHARD_ID, 9, getOwnReplicaId(), 1, 1, decision, 0, 0));
    fixture.advanceTo(103 * MILLI_NANOS);
    assertThat(getCommitIndex()).isEqualTo(2);
  }

  @Test
  void reportedDecisionProvesNothingUntilItIsApplied() {
    fixture.advanceTo(200 * MILLI_NANOS);
    List<Boolean> read = startLateRead();
    WitnessQuery query = getLastQuery();
    Schedule decision = new Schedule(SHARD_ID, 1, 2, VISIBLE_AT, true);

    fixture.deliverMessage("b", new WitnessReply(SHARD_ID, query.queryId(), 20, 1, 1, null, 0, 0));
    deliverWithClockSample(new WitnessReply(SHARD_ID, query.queryId(), 30, 1, 1, decision, 0, 0));
    assertThat(read).isEmpty();

    fixture.advanceTo(205 * MILLI_NANOS);
    assertThat(read).containsExactly(true);
    assertThat(getCommitIndex()).isEqualTo(2);
  }

  @Test
  void promiseDefersTheDecisionAndIsThenNotRenewed() {
    Decision decision = new Decision(SHARD_ID, 1, 2, getOwnReplicaId(), null);
    fixture.deliverMessage("c", new WitnessQuery(SHARD_ID, 8, 2, 100 * MILLI_NANOS, 0));
    fixture.advanceTo(99 * MILLI_NANOS);

    fixture.deliverMessage("a", decision);
    fixture.deliverMessage("c", new WitnessQuery(SHARD_ID, 9, 2, 100 * MILLI_NANOS, 0));

    assertThat(getCommitIndex()).isEqualTo(1);
    assertThat(fixture.listSent("c", WitnessReply.class))
        .extracting(WitnessReply::promiseNanos)
        .containsExactly(100 * MILLI_NANOS, 0L);
    fixture.advanceTo(100 * MILLI_NANOS);
    fixture.deliverMessage("a", decision);
    assertThat(getCommitIndex()).isEqualTo(2);
  }

  @Test
  void promiseCountsFromTheQuery() {
    fixture.advanceTo(196 * MILLI_NANOS);
    startLateRead();
    WitnessQuery query = getLastQuery();
    fixture.advanceTo(250 * MILLI_NANOS);

    deliverPromises(query);

    assertThat(query.sentNanos()).isEqualTo(198 * MILLI_NANOS);
    fixture.advanceTo(295 * MILLI_NANOS);
    assertThat(isPending()).isFalse();
    fixture.advanceTo(296 * MILLI_NANOS);
    assertThat(isPending()).isTrue();
  }

  @Test
  void lateDecisionIsAppliedAlthoughItsReferenceClockIsGone() {
    deliverWithClockSample(new Schedule(SHARD_ID, 1, 2, VISIBLE_AT, false));
    fixture.advanceTo(11_000 * MILLI_NANOS);

    fixture.deliverMessage("a", new Schedule(SHARD_ID, 1, 2, VISIBLE_AT, true));
    fixture.advanceTo(11_100 * MILLI_NANOS);

    assertThat(getCommitIndex()).isEqualTo(2);
  }

  @Test
  void suspensionCountsTowardsTheScheduledTime() {
    fixture.suspendedNanos = 1000 * MILLI_NANOS;
    deliverWithClockSample(new Schedule(SHARD_ID, 1, 2, VISIBLE_AT, true));
    assertThat(isPending()).isFalse();

    fixture.suspendedNanos += 200 * MILLI_NANOS;

    assertThat(isPending()).isTrue();
    assertThat(fixture.startRead()).isEmpty();
  }

  @Test
  void suspensionCountsTowardsTheEndOfAPromise() {
    fixture.suspendedNanos = 1000 * MILLI_NANOS;
    fixture.advanceTo(200 * MILLI_NANOS);
    startLateRead();
    deliverPromises(getLastQuery());
    assertThat(isPending()).isFalse();

    fixture.suspendedNanos += 200 * MILLI_NANOS;

    assertThat(isPending()).isTrue();
    assertThat(fixture.startRead()).isEmpty();
  }

  @Test
  void promiseEndsWhenTheLogGrows() {
    fixture.advanceTo(200 * MILLI_NANOS);
    startLateRead();
    deliverPromises(getLastQuery());
    assertThat(isPending()).isFalse();

    deliverEntry("b", 2, 3, 1);

    assertThat(isPending()).isTrue();
  }

  @Test
  void promiseDoesNotCoverALogThatGrewAfterTheQuery() {
    fixture.advanceTo(200 * MILLI_NANOS);
    startLateRead();
    WitnessQuery query = getLastQuery();
    deliverEntry("b", 2, 3, 1);

    deliverPromises(query);

    assertThat(isPending()).isTrue();
  }

  private void deliverWithClockSample(PeerMessage message) {
    fixture.referenceId = REFERENCE_ID;
    fixture.deliverMessage(message instanceof WitnessReply ? "c" : "a", message);
    fixture.referenceId = 0;
  }

  private void deliverEntry(String senderId, long term, long index, long commitIndex) {
    long previousTerm = index == 1 ? 0 : 1;
    LogEntry.Content content = index == 2 ? createWrite() : LogEntry.Content.createEmpty();
    LogEntry entry = LogEntry.create(term, index, previousTerm, commitIndex, content);
    fixture.deliverMessage(
        senderId,
        new Append(SHARD_ID, term, index - 1, previousTerm, commitIndex, true, List.of(entry)));
  }

  private void deliverPromises(WitnessQuery query) {
    for (CommitWitness witness : List.of(new CommitWitness("b", 20), new CommitWitness("c", 30))) {
      fixture.deliverMessage(
          witness.nodeId(),
          new WitnessReply(
              SHARD_ID,
              query.queryId(),
              witness.replicaId(),
              1,
              1,
              null,
              query.promiseNanos(),
              query.sentNanos()));
    }
  }

  /** Starts a read, and waits until the replica finds the primary late. */
  private List<Boolean> startLateRead() {
    List<Boolean> read = fixture.startRead();
    fixture.advanceTo(fixture.getNowNanos() + 2 * MILLI_NANOS);
    return read;
  }

  private WitnessQuery getLastQuery() {
    return fixture.listSent("b", WitnessQuery.class).getLast();
  }

  private DueApply getDueApply() {
    return fixture.replica.getState().getDueApply();
  }

  /** Returns a list that receives the commit index at each notification. */
  private List<Long> addApplyListener() {
    List<Long> indexes = new ArrayList<>();
    getDueApply().addListener(() -> indexes.add(getCommitIndex()));
    return indexes;
  }

  private boolean isPending() {
    return fixture.replica.getState().getPendingKeys().contains(TABLE_ID, 0);
  }

  private long getOwnReplicaId() {
    return fixture.listSent("a", Ack.class).getLast().replicaId();
  }

  private long getCommitIndex() {
    return fixture.replica.getLog().getCommitIndex();
  }
}
