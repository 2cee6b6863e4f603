package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.replication.PeerMessage.Append;
import dev.genlock.store.replication.PeerMessage.CommitQuery;
import dev.genlock.store.replication.PeerMessage.CommitReply;
import dev.genlock.store.replication.PeerMessage.Confirmation;
import dev.genlock.store.replication.PeerMessage.Decision;
import dev.genlock.store.replication.PeerMessage.ReferenceTime;
import dev.genlock.store.replication.PeerMessage.Schedule;
import dev.genlock.store.replication.PeerMessage.SnapshotAck;
import dev.genlock.store.replication.PeerMessage.SnapshotChunk;
import dev.genlock.store.replication.PeerMessage.SnapshotEnd;
import dev.genlock.store.replication.PeerMessage.SnapshotNeeded;
import dev.genlock.store.state.CheckpointHeader;
import java.util.Set;

/** Copies the log of one term's primary, from its entries or from a snapshot. */
final class Follower implements ReplicaRole {
  private static final int COMMIT_QUERY_TICKS = 20;

  private final ShardReplica replica;
  private final ReplicaContext context;
  private final ShardLog log;
  private final SnapshotReceiver snapshotReceiver;
  private final SnapshotFetcher snapshotFetcher;
  private final int shardId;
  private final long term;
  private final String primaryId;

  /** The highest index at which a message of the primary has matched the log. */
  private long matchedIndex;

  private boolean isAckPending;
  private long checkedCommitIndex;
  private int uncommittedTickCount;

  /** {@code primaryId} is empty in term 0. */
  Follower(ShardReplica replica, ReplicaContext context, long term, String primaryId) {
    this.replica = replica;
    this.context = context;
    this.term = term;
    this.primaryId = primaryId;
    log = replica.getLog();
    shardId = replica.getState().getShardId();
    snapshotReceiver = new SnapshotReceiver(replica.getState(), log, context);
    snapshotFetcher = new SnapshotFetcher(replica, context, term, snapshotReceiver);
  }

  @Override
  public void updateRoster(Roster roster) {}

  @Override
  public void receive(Roster.Reader sender, PeerMessage message) {
    switch (message) {
      case Append append -> handleAppend(append);
      case SnapshotChunk chunk -> handleSnapshotChunk(chunk);
      case SnapshotNeeded notice -> {
        if (!log.hasDisk() && log.getCommitIndex() <= notice.index()) {
          snapshotFetcher.start();
        }
      }
      case SnapshotEnd end -> snapshotFetcher.handleEnd(end);
      case Schedule schedule -> replica.updateSchedule(schedule);
      case Decision decision -> handleDecision(decision);
      case CommitReply reply -> handleCommitReply(reply);
      default -> {}
    }
  }

  @Override
  public void tick(Set<String> suspects) {
    checkForLostCommit();
    snapshotFetcher.tick();
  }

  @Override
  public void handleStored() {
    sendPendingAck();
  }

  @Override
  public void close() {
    abortSnapshot();
  }

  boolean isReceivingSnapshot() {
    return snapshotReceiver.isActive();
  }

  void abortSnapshot() {
    snapshotFetcher.stop();
    snapshotReceiver.abort();
  }

  void sendCommitQuery(long queryId) {
    context.metrics.commitQueries.increment();
    context.links.sendForRead(primaryId, new CommitQuery(shardId, term, queryId));
  }

  /** Returns the index up to which the log is known to equal the primary's. */
  private long getMatchIndex() {
    return Math.max(matchedIndex, log.getCommitIndex());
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

  private void handleAppend(Append append) {
    if (snapshotReceiver.isActive()
        || !log.contains(append.previousIndex(), append.previousTerm())) {
      if (append.needsAck()) {
        sendAck(false, log.getCommitIndex());
      }
      return;
    }
    snapshotFetcher.stop();
    append.entries().forEach(log::append);
    matchedIndex = Math.max(matchedIndex, append.previousIndex() + append.entries().size());
    replica.commit(Math.min(append.commitIndex(), getMatchIndex()));
    isAckPending |= append.needsAck();
    sendPendingAck();
  }

  private void handleDecision(Decision decision) {
    long index = decision.index();
    if (decision.replicaId() != replica.getReplicaId()
        || index > getMatchIndex()
        || replica.getPromises().deferCommit(index)) {
      return;
    }
    ReferenceTime visibleAt = decision.visibleAt();
    if (visibleAt == null || index <= log.getCommitIndex()) {
      replica.commit(index);
    } else if (!replica.updateSchedule(new Schedule(shardId, term, index, visibleAt, true))) {
      return;
    }
    context.links.send(primaryId, new Confirmation(shardId, term, index));
  }

  private void handleCommitReply(CommitReply reply) {
    if (reply.commitIndex() <= getMatchIndex()) {
      replica.commit(reply.commitIndex());
      replica.getReadBarrier().handlePrimaryReply(reply.queryId());
    }
  }

  private void handleSnapshotChunk(SnapshotChunk chunk) {
    // A voter's snapshot comes from the primary, and a cache's from the reader that it has asked.
    if (log.hasDisk() ? !chunk.hasArchives() : !snapshotFetcher.isFetching(chunk.snapshotId())) {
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
      matchedIndex = 0;
      isAckPending = false;
    }
    // The callbacks must not retain the data of the chunk.
    long snapshotId = chunk.snapshotId();
    snapshotReceiver.receive(
        chunk,
        sequence -> {
          if (log.hasDisk()) {
            context.links.send(primaryId, new SnapshotAck(shardId, term, snapshotId, sequence));
          } else {
            snapshotFetcher.handleChunkStored(sequence);
          }
        },
        () -> acknowledgeSnapshot(log.getCommitIndex()));
  }

  private void acknowledgeSnapshot(long index) {
    snapshotFetcher.stop();
    matchedIndex = Math.max(matchedIndex, index);
    replica.handleLogChange();
    isAckPending = true;
    sendPendingAck();
  }

  private void sendPendingAck() {
    if (isAckPending && log.getStoredIndex() >= getMatchIndex()) {
      isAckPending = false;
      sendAck(true, getMatchIndex());
    }
  }

  private void sendAck(boolean accepted, long index) {
    Ack ack =
        new Ack(
            shardId,
            term,
            replica.getReplicaId(),
            // A primary proposes a joiner only once it has acknowledged the present version.
            context.isWarmingUp ? 0 : replica.getRosterVersion(),
            log.getKind(),
            accepted,
            index,
            context.diskBudget.getPressure());
    context.links.reply(primaryId, ack);
  }
}
