package dev.genlock.store.replication;

import static dev.genlock.store.replication.ReplicaFixture.CACHE_ID;
import static dev.genlock.store.replication.ReplicaFixture.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.store.disk.DiskPressure;
import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.replication.PeerMessage.CommitQuery;
import dev.genlock.store.replication.PeerMessage.CommitReply;
import dev.genlock.store.replication.PeerMessage.Confirmation;
import dev.genlock.store.replication.PeerMessage.Decision;
import dev.genlock.store.state.LogEntry;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The primary "a" of term 1, whose followers "b" and "c" have the replica ids 20 and 30. */
class CommitDecisionTest {
  private final ReplicaFixture fixture = new ReplicaFixture("a");

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void readsAndQueriesWaitFromTheDecisionUntilOneWitnessConfirms() {
    appendSecondEntry(List.of());
    assertThat(fixture.startRead()).containsExactly(true);
    acknowledgeByVoters(2);
    List<Boolean> read = fixture.startRead();
    fixture.deliverMessage("b", new CommitQuery(SHARD_ID, 1, 7));

    assertThat(fixture.listSent("c", Decision.class))
        .containsExactly(new Decision(SHARD_ID, 1, 2, 30, null));
    assertThat(read).isEmpty();
    assertThat(fixture.listSent("b", CommitReply.class)).isEmpty();

    fixture.deliverMessage("c", new Confirmation(SHARD_ID, 1, 2));

    assertThat(read).containsExactly(true);
    assertThat(fixture.listSent("b", CommitReply.class))
        .containsExactly(new CommitReply(SHARD_ID, 1, 7, 2));
  }

  @Test
  void lateConfirmationDoesNotCommitTheNextEntry() {
    appendSecondEntry(List.of());
    acknowledgeByVoters(2);
    fixture.deliverMessage("b", new Confirmation(SHARD_ID, 1, 2));
    fixture.replica.getPrimary().append(LogEntry.Content.createEmpty());
    acknowledgeByVoters(3);

    fixture.deliverMessage("c", new Confirmation(SHARD_ID, 1, 2));

    assertThat(getCommitIndex()).isEqualTo(2);
  }

  @Test
  void unconfirmedEntryCommitsWithASuccessorThatHasNoWitnesses() {
    appendSecondEntry(List.of());
    acknowledgeByVoters(2);
    for (int tick = 0; tick < 10; tick++) {
      fixture.replica.tick(new HashSet<>());
    }
    assertThat(getCommitIndex()).isEqualTo(1);

    acknowledgeByVoters(3);

    assertThat(getCommitIndex()).isEqualTo(3);
    assertThat(fixture.replica.getPrimary().isIdle()).isTrue();
  }

  @Test
  void joinerThatReplacesItsReplicaIsProposedOnlyWithTheDecidedEntry() {
    fixture.startTerm(1, "a", List.of(CACHE_ID));
    acknowledgeByVoters(1);
    // Roster version 0 makes commits wait for the joiner, but prevents its proposal.
    fixture.deliverMessage(
        CACHE_ID, new Ack(SHARD_ID, 1, 40, 0, ReplicaKind.CACHE, true, 1, DiskPressure.NONE));
    fixture.replica.getPrimary().append(LogEntry.Content.createEmpty());
    fixture.deliverMessage(
        CACHE_ID, new Ack(SHARD_ID, 1, 40, 0, ReplicaKind.CACHE, true, 2, DiskPressure.NONE));
    acknowledgeByVoters(2);

    fixture.deliverMessage(CACHE_ID, createAck(41, 1));
    assertThat(fixture.proposals).isEmpty();

    fixture.deliverMessage(CACHE_ID, createAck(41, 2));
    assertThat(fixture.proposals).hasSize(1);
  }

  private void appendSecondEntry(List<String> targetCacheIds) {
    fixture.startTerm(1, "a", targetCacheIds);
    acknowledgeByVoters(1);
    fixture.replica.getPrimary().append(LogEntry.Content.createEmpty());
  }

  private void acknowledgeByVoters(long index) {
    fixture.deliverMessage("b", createAck(20, index));
    fixture.deliverMessage("c", createAck(30, index));
  }

  private static Ack createAck(long replicaId, long index) {
    return new Ack(SHARD_ID, 1, replicaId, 1, ReplicaKind.VOTER, true, index, DiskPressure.NONE);
  }

  private long getCommitIndex() {
    return fixture.replica.getLog().getCommitIndex();
  }
}
