package dev.genlock.store.replication;

import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.Roster;
import dev.genlock.store.replication.PeerMessage.CommitWitness;
import dev.genlock.store.replication.PeerMessage.WitnessList;
import dev.genlock.store.replication.PeerMessage.WitnessQuery;
import dev.genlock.store.replication.PeerMessage.WitnessReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Proves, without the primary of an entry, that no replica had applied more of the log than this
 * one when a query was sent. The proof holds only while this node is a leased reader.
 *
 * <p>For the newest witnessed entry, of term T:
 *
 * <ul>
 *   <li>In term T, one of the entry's witnesses records its decision first, so all must answer. The
 *       next entry of T cannot commit before this replica holds it, which ends the proof.
 *   <li>In term T + 1, the primary commits first. Once this replica has entered that term, its
 *       primary must be one of the witnesses, to which it adds itself. Its own witnessed entries
 *       follow its first commit, which ends the proof.
 *   <li>A term that this replica has not entered cannot commit.
 * </ul>
 *
 * <p>If all witnesses add a {@link CommitPromises promise}, the proof extends to its end, or until
 * this replica's log changes. The reads of a failed primary's rows then need no further queries.
 */
final class CommitWitnessPoll {
  /** A promise can delay the commit, so it is asked only for a share of an existing delay. */
  private static final long MIN_LOG_AGE_FOR_PROMISE_NANOS = 60_000_000;

  private static final Comparator<WitnessList> LIST_ORDER =
      Comparator.comparingLong(WitnessList::term)
          .thenComparingLong(WitnessList::index)
          .thenComparingInt(list -> list.members().size());

  private final ShardLog log;
  private final ReplicaContext context;
  private final Map<Long, Answer> answersByReplicaId = new HashMap<>();
  private @Nullable WitnessList witnesses;

  // The end of the log, and an id that is greater than those of all queries about earlier ends.
  private long lastIndex;
  private long lastTerm;
  private long logChangeId;

  /** Since when the first unapplied entry has been in the log. */
  private long waitStartNanos;

  private long waitingIndex;

  private record Answer(Roster.Reader sender, WitnessReply reply) {}

  /**
   * @param queryId the newest query for which the proof holds
   * @param promiseEndNanos the time on the lease clock to which promises extend it, or null
   */
  record Proof(long queryId, @Nullable Long promiseEndNanos) {}

  CommitWitnessPoll(ShardLog log, ReplicaContext context) {
    this.log = log;
    this.context = context;
  }

  void handleLogChange() {
    if (lastIndex != log.getLastIndex() || lastTerm != log.getLastTerm()) {
      lastIndex = log.getLastIndex();
      lastTerm = log.getLastTerm();
      logChangeId = context.createId();
    }
    if (lastIndex > log.getCommitIndex() && waitingIndex != log.getCommitIndex() + 1) {
      waitingIndex = log.getCommitIndex() + 1;
      waitStartNanos = context.loop.getNanoTime();
    }
  }

  WitnessQuery createQuery(int shardId, long queryId) {
    long nowNanos = context.loop.getNanoTime();
    long ageNanos = nowNanos - waitStartNanos;
    long promiseNanos = ageNanos < MIN_LOG_AGE_FOR_PROMISE_NANOS ? 0 : ageNanos / 2;
    return new WitnessQuery(
        shardId,
        queryId,
        log.getLastIndex(),
        promiseNanos,
        nowNanos + context.loop.getSuspendedNanos());
  }

  /** Returns the newest list that this replica knows. */
  @Nullable WitnessList getWitnesses() {
    return witnesses;
  }

  /** Keeps {@code list} if it is the newest, and returns whether it is. */
  boolean updateWitnesses(WitnessList list) {
    boolean isNewer = witnesses == null || LIST_ORDER.compare(list, witnesses) > 0;
    if (isNewer) {
      witnesses = list;
      answersByReplicaId.clear();
    }
    return isNewer;
  }

  /**
   * Adds the primary of {@code term} to the previous term's list, which only makes a proof
   * stricter.
   */
  void addNextPrimary(long term, CommitWitness primary) {
    if (witnesses != null
        && witnesses.term() == term - 1
        && !witnesses.members().contains(primary)) {
      List<CommitWitness> members = new ArrayList<>(witnesses.members());
      members.add(primary);
      updateWitnesses(
          new WitnessList(witnesses.shardId(), witnesses.term(), witnesses.index(), members));
    }
  }

  /** The log must have been committed up to the commit index in {@code reply}. */
  void addReply(Roster.Reader sender, WitnessReply reply) {
    if (witnesses != null
        && witnesses.members().contains(new CommitWitness(sender.nodeId(), reply.replicaId()))) {
      answersByReplicaId.put(reply.replicaId(), new Answer(sender, reply));
    }
  }

  /**
   * Returns what the replies prove, or null.
   *
   * @param term this replica's highest term
   * @param primaryProcess the primary of {@code term}, if it is known
   */
  @Nullable Proof findProof(long term, Roster.@Nullable Reader primaryProcess) {
    if (witnesses == null || !coversLog(witnesses) || term > witnesses.term() + 1) {
      return null;
    }
    boolean coversTerm = term == witnesses.term();
    long queryId = Long.MAX_VALUE;
    long nowNanos = context.loop.getLeaseNanoTime();
    long remainingNanos = Long.MAX_VALUE;
    for (CommitWitness witness : witnesses.members()) {
      Answer answer = answersByReplicaId.get(witness.replicaId());
      if (answer == null) {
        return null;
      }
      queryId = Math.min(queryId, answer.reply.queryId());
      long promiseNanos = (long) (answer.reply.promiseNanos() / LeaseTimes.MAX_RATE_RATIO);
      remainingNanos = Math.min(remainingNanos, answer.reply.sentNanos() + promiseNanos - nowNanos);
      coversTerm |= answer.sender.equals(primaryProcess);
    }
    boolean isPromised = remainingNanos > 0 && queryId > logChangeId;
    return coversTerm ? new Proof(queryId, isPromised ? nowNanos + remainingNanos : null) : null;
  }

  /** Returns whether the listed entry is the only one of its term that may await a commit here. */
  private boolean coversLog(WitnessList list) {
    long index = list.index();
    if (log.getCommitTerm() != list.term() || log.getCommitIndex() < index - 1) {
      return false;
    }
    return !log.contains(index + 1, list.term());
  }
}
