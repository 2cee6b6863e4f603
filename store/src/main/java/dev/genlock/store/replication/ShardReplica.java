package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.replication.PeerMessage.Append;
import dev.genlock.store.replication.PeerMessage.CommitQuery;
import dev.genlock.store.replication.PeerMessage.CommitReply;
import dev.genlock.store.replication.PeerMessage.CommitWitness;
import dev.genlock.store.replication.PeerMessage.Confirmation;
import dev.genlock.store.replication.PeerMessage.Decision;
import dev.genlock.store.replication.PeerMessage.LogQuery;
import dev.genlock.store.replication.PeerMessage.LogReply;
import dev.genlock.store.replication.PeerMessage.SnapshotAck;
import dev.genlock.store.replication.PeerMessage.SnapshotChunk;
import dev.genlock.store.replication.PeerMessage.WitnessList;
import dev.genlock.store.replication.PeerMessage.WitnessQuery;
import dev.genlock.store.replication.PeerMessage.WitnessReply;
import dev.genlock.store.state.CheckpointHeader;
import dev.genlock.store.state.PendingKeys;
import dev.genlock.store.state.ShardState;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one shard. It owns the highest term and the role within it: follower, primary
 * or coordinator of a cold recovery.
 *
 * <p>Terms are issued by the registry and are not saved. A restarted process learns a term at least
 * as high as any that it promised from its first image, and handles no message before that.
 */
public final class ShardReplica {
  private static final int COMMIT_QUERY_TICKS = 20;

  private final ReplicaContext context;
  private final ShardState state;
  private final ShardLog log;
  private final ReadBarrier readBarrier;
  private final WitnessPoll witnessPoll;
  private final SnapshotReceiver snapshotReceiver;
  private @Nullable Roster roster;
  private @Nullable Primary primary;
  private @Nullable ColdRecovery recovery;
  private long replicaId;
  private long term;
  private String primaryId = "";

  /** The process of {@link #primaryId}, or null if the roster that named it has no such reader. */
  private Roster.@Nullable Reader primaryProcess;

  /** The log is known to equal the log of this term's primary up to here. */
  private long matchIndex;

  private boolean owesAck;
  private long checkedCommitIndex;
  private int uncommittedTickCount;

  ShardReplica(int shardId, ReplicaContext context, boolean hasDisk) {
    this.context = context;
    replicaId = context.createId();
    state =
        new ShardState(
            shardId, context.memory, context.archives, context.loop.getRandom(), hasDisk);
    log = new ShardLog(state, context, hasDisk, this::handleStored);
    readBarrier = new ReadBarrier(log, context, this::sendCommitQuery, this::sendWitnessQueries);
    witnessPoll = new WitnessPoll(log);
    snapshotReceiver = new SnapshotReceiver(state, log, context);
  }

  public ShardState getState() {
    return state;
  }

  public long getTerm() {
    return term;
  }

  /** Returns the primary role, if this replica has it. */
  public @Nullable Primary getPrimary() {
    return primary;
  }

  ShardLog getLog() {
    return log;
  }

  /**
   * Passes true to {@code callback} once the state holds every entry that was committed before this
   * call, or false after a timeout. The result is meaningful only while the node is a leased
   * reader.
   */
  public void awaitCommitted(Consumer<Boolean> callback) {
    if (log.getLastIndex() == log.getCommitIndex() || isCurrentPrimary()) {
      callback.accept(true);
    } else if (primary != null && primary.isConfirmationLate()) {
      // Clients send pending keys to the primary. A refusal moves them to the other readers.
      callback.accept(false);
    } else {
      readBarrier.add(callback);
    }
  }

  /** Returns whether this is a primary that has committed an entry of its own term. */
  public boolean isLeading() {
    return primary != null && primary.isEstablished();
  }

  void updateRoster(Roster newRoster) {
    roster = newRoster;
    if (newRoster.term() > term) {
      advanceTerm(newRoster.term(), newRoster.primary(), findPrimaryProcess(newRoster));
    }
    Roster.Reader self = context.session.getSelf();
    boolean appointed = newRoster.term() == term && newRoster.primary().equals(self.nodeId());
    if (primary != null) {
      primary.updateRoster(newRoster);
    } else if (recovery != null) {
      recovery.updateRoster(newRoster);
    } else if (appointed && newRoster.recovering()) {
      recovery = new ColdRecovery(newRoster, context, createLogReply());
    } else if (appointed && newRoster.readers().contains(self)) {
      primary = new Primary(newRoster, context, state, log, witnessPoll, this::handleCommit);
      primary.start();
    }
  }

  /** Turns a voter into a cache. */
  void dropDisk() {
    replicaId = context.createId();
    snapshotReceiver.abort();
    log.dropDisk();
    sendOwedAck();
  }

  void close() {
    endRole();
    readBarrier.failAll();
    log.clear();
  }

  void tick(Set<String> suspects) {
    readBarrier.tick();
    if (primary != null) {
      primary.tick(suspects);
      if (primary.isConfirmationLate()) {
        readBarrier.failAll();
      }
    } else if (recovery != null) {
      recovery.tick();
    } else {
      checkForLostCommit();
    }
  }

  /** A commit is announced once. If that is lost and no entry follows, the replica has to ask. */
  private void checkForLostCommit() {
    if (log.getCommitIndex() == log.getLastIndex() || log.getCommitIndex() != checkedCommitIndex) {
      checkedCommitIndex = log.getCommitIndex();
      uncommittedTickCount = 0;
    } else if (++uncommittedTickCount % COMMIT_QUERY_TICKS == 0 && !primaryId.isEmpty()) {
      sendCommitQuery(context.createId());
    }
  }

  boolean canCheckpoint() {
    return log.hasDisk()
        && !snapshotReceiver.isActive()
        && (primary == null || !primary.needsOldEntries());
  }

  void receive(Roster.Reader sender, PeerMessage message) {
    boolean isValidInAnyTerm =
        message instanceof WitnessList
            || message instanceof WitnessQuery
            || message instanceof WitnessReply;
    if (message.term() < term && !isValidInAnyTerm) {
      return;
    }
    switch (message) {
      case Append append -> {
        advanceTerm(append.term(), sender.nodeId(), sender);
        handleAppend(append);
      }
      case SnapshotChunk chunk -> {
        advanceTerm(chunk.term(), sender.nodeId(), sender);
        handleSnapshotChunk(chunk);
      }
      case LogQuery query -> {
        advanceTerm(query.term(), sender.nodeId(), sender);
        if (log.hasDisk()) {
          context.links.send(sender.nodeId(), createLogReply());
        }
      }
      case CommitReply reply -> {
        if (reply.term() == term && reply.commitIndex() <= matchIndex) {
          log.commit(reply.commitIndex());
          handleCommit();
          readBarrier.handlePrimaryReply(reply.queryId());
        }
      }
      case CommitQuery query -> {
        if (query.term() == term && primary != null) {
          primary.handleCommitQuery(sender.nodeId(), query.queryId());
        }
      }
      case WitnessList list -> {
        if (witnessPoll.updateWitnesses(list)) {
          readBarrier.handleNewWitnesses();
        }
      }
      case Decision decision -> handleDecision(decision);
      case Confirmation confirmation -> {
        if (confirmation.term() == term && primary != null) {
          primary.handleConfirmation(confirmation);
        }
      }
      case WitnessQuery query ->
          answerWitnessQuery(query, reply -> context.links.send(sender.nodeId(), reply));
      case WitnessReply reply -> handleWitnessReply(sender, reply);
      case Ack ack -> {
        if (ack.term() == term && primary != null) {
          primary.handleAck(sender, ack);
        }
      }
      case SnapshotAck ack -> {
        if (ack.term() == term && primary != null) {
          primary.handleSnapshotAck(sender, ack);
        }
      }
      case PeerMessage.Import _,
          PeerMessage.ImportAck _,
          PeerMessage.Ping _,
          PeerMessage.Pong _ -> {}
      case LogReply reply -> {
        if (reply.term() == term && recovery != null) {
          recovery.handleReply(sender, reply);
        }
      }
    }
  }

  private static Roster.@Nullable Reader findPrimaryProcess(Roster roster) {
    return roster.readers().stream()
        .filter(reader -> reader.nodeId().equals(roster.primary()))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether this is a primary that has applied every entry that a read has returned. */
  public boolean isCurrentPrimary() {
    return primary != null && primary.isCurrent();
  }

  private void advanceTerm(long newTerm, String newPrimaryId, Roster.@Nullable Reader process) {
    if (newTerm <= term) {
      return;
    }
    term = newTerm;
    primaryId = newPrimaryId;
    primaryProcess = process;
    owesAck = false;
    snapshotReceiver.abort();
    matchIndex = log.getCommitIndex();
    endRole();
    // A former primary served its uncommitted keys without asking; now they are pending.
    state.setPendingKeys(log.collectPendingKeys());
    readBarrier.restartQuery();
  }

  private void endRole() {
    Primary formerPrimary = primary;
    primary = null;
    recovery = null;
    if (formerPrimary != null) {
      formerPrimary.close();
    }
  }

  private void handleAppend(Append append) {
    boolean lacksSourceRows =
        log.hasDisk()
            && !append.entries().isEmpty()
            && !append.entries().getFirst().hasSourceRows();
    if (lacksSourceRows
        || snapshotReceiver.isActive()
        || !log.contains(append.previousIndex(), append.previousTerm())) {
      if (append.needsAck()) {
        sendAck(false, log.getCommitIndex());
      }
      return;
    }
    append.entries().forEach(log::append);
    matchIndex = Math.max(matchIndex, append.previousIndex() + append.entries().size());
    log.commit(Math.min(append.commitIndex(), matchIndex));
    handleCommit();
    owesAck |= append.needsAck();
    sendOwedAck();
    if (owesAck) {
      context.links.expectMessage(primaryId);
    }
  }

  private void handleDecision(Decision decision) {
    if (decision.term() == term
        && decision.replicaId() == replicaId
        && decision.index() <= matchIndex) {
      log.commit(decision.index());
      handleCommit();
      context.links.send(primaryId, new Confirmation(decision.shardId(), term, decision.index()));
    }
  }

  private void sendWitnessQueries(long queryId) {
    WitnessList witnesses = witnessPoll.getWitnesses();
    if (isLeading() || witnesses == null) {
      return;
    }
    Roster.Reader self = context.session.getSelf();
    WitnessQuery query = new WitnessQuery(state.getShardId(), queryId);
    for (CommitWitness witness : witnesses.members()) {
      if (!witness.nodeId().equals(self.nodeId())) {
        context.links.send(witness.nodeId(), query);
      }
    }
    answerWitnessQuery(query, reply -> handleWitnessReply(self, reply));
  }

  private void answerWitnessQuery(WitnessQuery query, Consumer<WitnessReply> receiver) {
    if (!log.hasLostCommits()) {
      receiver.accept(
          new WitnessReply(
              query.shardId(),
              query.queryId(),
              replicaId,
              log.getCommitIndex(),
              log.getCommitTerm()));
    }
  }

  private void handleWitnessReply(Roster.Reader sender, WitnessReply reply) {
    if (isLeading()
        || !context.isOwnId(reply.queryId())
        || !log.contains(reply.commitIndex(), reply.commitTerm())) {
      return;
    }
    if (reply.commitIndex() > log.getCommitIndex()) {
      matchIndex = Math.max(matchIndex, reply.commitIndex());
      log.commit(reply.commitIndex());
      handleCommit();
    }
    witnessPoll.addReply(sender, reply);
    readBarrier.handleWitnessReplies(witnessPoll.findProvenQueryId(term, primaryProcess));
  }

  private void handleSnapshotChunk(SnapshotChunk chunk) {
    if (log.hasDisk() && !chunk.hasSourceRows()) {
      sendAck(false, log.getCommitIndex());
      return;
    }
    if (chunk.sequence() == 0 && !snapshotReceiver.isReceiving(chunk.snapshotId())) {
      CheckpointHeader header = CheckpointHeader.decode(chunk.data());
      // Readers and intact durable members hold every committed entry, so they never get past this
      // check, and a delayed snapshot cannot erase them.
      if (log.contains(header.index(), header.term())) {
        acknowledgeSnapshot(header.index());
        return;
      }
      if (!snapshotReceiver.tryBegin(chunk.snapshotId(), header)) {
        return;
      }
      matchIndex = 0;
      owesAck = false;
    }
    snapshotReceiver.receive(
        chunk,
        sequence ->
            context.links.send(
                primaryId, new SnapshotAck(chunk.shardId(), term, chunk.snapshotId(), sequence)),
        () -> acknowledgeSnapshot(log.getCommitIndex()));
  }

  private void acknowledgeSnapshot(long index) {
    matchIndex = Math.max(matchIndex, index);
    handleCommit();
    owesAck = true;
    sendOwedAck();
  }

  /** Publishes the pending keys after any change of the log, and releases waiting reads. */
  private void handleCommit() {
    state.setPendingKeys(isCurrentPrimary() ? PendingKeys.NONE : log.collectPendingKeys());
    readBarrier.handleCommit(isCurrentPrimary());
  }

  private void handleStored() {
    if (primary != null) {
      primary.advance();
    } else {
      sendOwedAck();
    }
  }

  private void sendOwedAck() {
    if (owesAck && log.getStoredIndex() >= matchIndex) {
      owesAck = false;
      sendAck(true, matchIndex);
    }
  }

  private void sendAck(boolean accepted, long index) {
    long rosterVersion = Objects.requireNonNull(roster).version();
    Ack ack =
        new Ack(state.getShardId(), term, replicaId, rosterVersion, log.hasDisk(), accepted, index);
    if (log.hasDisk()) {
      context.links.send(primaryId, ack);
    } else {
      // The commit waits for the voters' disks anyway, so this can share the frame of a voter's
      // ack.
      context.links.sendDeferrable(primaryId, ack);
    }
  }

  private void sendCommitQuery(long queryId) {
    if (primary == null) {
      context.metrics.commitQueries.increment();
      context.links.send(primaryId, new CommitQuery(state.getShardId(), term, queryId));
    }
  }

  private LogReply createLogReply() {
    return new LogReply(
        state.getShardId(), term, log.getLastTerm(), log.getLastIndex(), context.disk.getDiskId());
  }
}
