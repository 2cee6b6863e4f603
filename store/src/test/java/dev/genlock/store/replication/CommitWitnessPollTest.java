package dev.genlock.store.replication;

import static dev.genlock.store.replication.ReplicaFixture.CACHE_ID;
import static dev.genlock.store.replication.ReplicaFixture.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.replication.PeerMessage.Append;
import dev.genlock.store.replication.PeerMessage.CommitReply;
import dev.genlock.store.replication.PeerMessage.CommitWitness;
import dev.genlock.store.replication.PeerMessage.Confirmation;
import dev.genlock.store.replication.PeerMessage.Decision;
import dev.genlock.store.replication.PeerMessage.WitnessList;
import dev.genlock.store.replication.PeerMessage.WitnessQuery;
import dev.genlock.store.replication.PeerMessage.WitnessReply;
import dev.genlock.store.state.LogEntry;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A reader holds the uncommitted entry 2 of term 1 from the primary "a". Its witnesses are "b" and
 * "c", with the replica ids 20 and 30.
 */
class CommitWitnessPollTest {
  private final ReplicaFixture fixture = new ReplicaFixture(CACHE_ID);

  @BeforeEach
  void receiveWitnessedEntry() {
    fixture.startTerm(1, "a", List.of(CACHE_ID));
    deliverEntry("a", 1, 1, 0);
    deliverEntry("a", 1, 2, 1);
    fixture.deliverMessage(
        "a",
        new WitnessList(
            SHARD_ID, 1, 2, List.of(new CommitWitness("b", 20), new CommitWitness("c", 30))));
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  /** A purge waits for the entry, and an idle shard has no read or entry that would commit it. */
  @Test
  void replicaThatMissedTheLastCommitAsksForIt() {
    for (int tick = 0; tick < 30; tick++) {
      fixture.replica.tick(Set.of());
    }
    fixture.runTasks();
    List<PeerMessage.CommitQuery> queries = fixture.listSent("a", PeerMessage.CommitQuery.class);
    assertThat(queries).hasSize(1);

    fixture.deliverMessage("a", new CommitReply(SHARD_ID, 1, queries.getFirst().queryId(), 2));

    assertThat(getCommitIndex()).isEqualTo(2);
  }

  @Test
  void oldRowsNeedTheRepliesOfAllWitnesses() {
    List<Boolean> read = startLateRead();
    deliverReply("b", 20, 1, 1);
    assertThat(read).isEmpty();

    deliverReply("c", 30, 1, 1);

    assertThat(read).containsExactly(true);
    assertThat(getCommitIndex()).isEqualTo(1);
  }

  @Test
  void newRowsNeedTheReplyOfOneWitness() {
    List<Boolean> read = startLateRead();

    deliverReply("b", 20, 2, 1);

    assertThat(read).containsExactly(true);
    assertThat(getCommitIndex()).isEqualTo(2);
  }

  @Test
  void witnessesAreAskedOnlyWhileThePrimaryIsLate() {
    fixture.startRead();
    assertThat(listQueries()).isEmpty();
    fixture.runTimers();
    deliverReplies(1, 1);
    fixture.startRead();
    assertThat(listQueries()).hasSize(2);

    fixture.deliverMessage("a", new CommitReply(SHARD_ID, 1, listQueries().getLast().queryId(), 1));
    fixture.startRead();

    assertThat(listQueries()).hasSize(2);
  }

  /** Another durable member may be of a version that does not decode the query. */
  @Test
  void onlyWitnessesAreQueried() {
    fixture.deliverMessage(
        "a", new WitnessList(SHARD_ID, 1, 3, List.of(new CommitWitness("b", 20))));

    startLateRead();

    assertThat(listQueries()).hasSize(1);
    assertThat(fixture.listSent("c", WitnessQuery.class)).isEmpty();
  }

  @Test
  void readNeedsRepliesToAQueryThatFollowedIt() {
    startLateRead();
    List<Boolean> laterRead = fixture.startRead();
    deliverReplies(1, 1);
    deliverReply("c", 30, 1, 1);
    assertThat(laterRead).isEmpty();

    deliverReply("b", 20, 1, 1);

    assertThat(laterRead).containsExactly(true);
  }

  @Test
  void recreatedReplicaIsNoWitness() {
    List<Boolean> read = startLateRead();

    deliverReply("b", 20, 1, 1);
    deliverReply("c", 31, 1, 1);

    assertThat(read).isEmpty();
  }

  @Test
  void replyToAnEarlierProcessIsIgnored() {
    List<Boolean> read = startLateRead();

    deliverReply("b", 20, 1, 1);
    fixture.deliverMessage("c", new WitnessReply(SHARD_ID, Long.MAX_VALUE, 30, 1, 1, null, 0, 0));

    assertThat(read).isEmpty();
  }

  @Test
  void commitOfAConflictingEntryIsNotApplied() {
    List<Boolean> read = startLateRead();

    deliverReplies(2, 2);

    assertThat(read).isEmpty();
    assertThat(getCommitIndex()).isEqualTo(1);
  }

  @Test
  void witnessesDoNotCoverTheNextEntry() {
    deliverEntry("a", 1, 3, 1);
    List<Boolean> read = startLateRead();

    deliverReplies(1, 1);

    assertThat(read).isEmpty();
  }

  @Test
  void witnessesDoNotCoverThePreviousEntry() {
    fixture.deliverMessage(
        "a", new WitnessList(SHARD_ID, 1, 3, List.of(new CommitWitness("b", 20))));
    List<Boolean> read = startLateRead();

    deliverReply("b", 20, 1, 1);

    assertThat(read).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2, b, true", "2, a, false", "3, b, false"})
  void witnessesCoverOnlyTheNextTermAndOnlyIfOneLeadsIt(
      long term, String primaryId, boolean expected) {
    fixture.startTerm(term, primaryId, List.of(CACHE_ID));
    deliverEntry(primaryId, term, 3, 1);
    List<Boolean> read = startLateRead();

    deliverReplies(1, 1);

    assertThat(read.contains(true)).isEqualTo(expected);
  }

  @Test
  void witnessesDoNotCoverEntriesAfterTheFirstCommitOfTheNextTerm() {
    deliverEntry("b", 2, 2, 1);
    fixture.deliverMessage("b", createAppend(2, 3, 2, 2));
    List<Boolean> read = startLateRead();

    deliverReplies(2, 2);

    assertThat(read).isEmpty();
  }

  @Test
  void decisionIsAppliedOnlyByTheReplicaThatItNames() {
    fixture.deliverMessage("a", new Decision(SHARD_ID, 1, 2, getOwnReplicaId() - 1, null));
    assertThat(getCommitIndex()).isEqualTo(1);

    fixture.deliverMessage("a", new Decision(SHARD_ID, 1, 2, getOwnReplicaId(), null));

    assertThat(getCommitIndex()).isEqualTo(2);
    assertThat(fixture.listSent("a", Confirmation.class))
        .containsExactly(new Confirmation(SHARD_ID, 1, 2));
  }

  @Test
  void witnessWhoseLogWasClearedDoesNotDenyItsConfirmation() {
    fixture.deliverMessage("a", new Decision(SHARD_ID, 1, 2, getOwnReplicaId(), null));
    fixture.replica.getLog().clear();

    fixture.deliverMessage("b", new WitnessQuery(SHARD_ID, 7, 2, 0, 0));

    assertThat(fixture.listSent("b", WitnessReply.class)).isEmpty();
  }

  /** Starts a read whose commit query the primary does not answer in time. */
  private List<Boolean> startLateRead() {
    List<Boolean> read = fixture.startRead();
    fixture.runTimers();
    return read;
  }

  /** Delivers an entry that is the first of the log or follows one of term 1. */
  private void deliverEntry(String senderId, long term, long index, long commitIndex) {
    fixture.deliverMessage(senderId, createAppend(term, index, index == 1 ? 0 : 1, commitIndex));
  }

  private static Append createAppend(long term, long index, long previousTerm, long commitIndex) {
    LogEntry entry =
        LogEntry.create(term, index, previousTerm, commitIndex, LogEntry.Content.createEmpty());
    return new Append(SHARD_ID, term, index - 1, previousTerm, commitIndex, true, List.of(entry));
  }

  private void deliverReplies(long commitIndex, long commitTerm) {
    deliverReply("b", 20, commitIndex, commitTerm);
    deliverReply("c", 30, commitIndex, commitTerm);
  }

  /** Answers the last query. */
  private void deliverReply(String senderId, long replicaId, long commitIndex, long commitTerm) {
    long queryId = listQueries().getLast().queryId();
    fixture.deliverMessage(
        senderId,
        new WitnessReply(SHARD_ID, queryId, replicaId, commitIndex, commitTerm, null, 0, 0));
  }

  private List<WitnessQuery> listQueries() {
    return fixture.listSent("b", WitnessQuery.class);
  }

  private long getOwnReplicaId() {
    return fixture.listSent("a", Ack.class).getLast().replicaId();
  }

  private long getCommitIndex() {
    return fixture.replica.getLog().getCommitIndex();
  }
}
