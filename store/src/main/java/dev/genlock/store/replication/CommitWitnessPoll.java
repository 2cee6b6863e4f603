package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import dev.genlock.store.replication.PeerMessage.CommitWitness;
import dev.genlock.store.replication.PeerMessage.WitnessList;
import dev.genlock.store.replication.PeerMessage.WitnessReply;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Proves, without the primary of an entry, that no replica had applied more of the log than this
 * one when a query was sent. The proof holds only while this node is a leased reader.
 *
 * <p>For the newest witnessed entry, of term T:
 *
 * <ul>
 *   <li>In term T, one of the entry's witnesses applies it first, so all of them must answer. The
 *       next entry of T cannot commit before this replica holds it, which ends the proof.
 *   <li>In term T + 1, the primary commits first. Once this replica has entered that term, its
 *       primary must be one of the witnesses. Its own witnessed entries follow its first commit,
 *       which ends the proof.
 *   <li>A term that this replica has not entered cannot commit.
 * </ul>
 */
final class CommitWitnessPoll {
  private final ShardLog log;
  private final Map<Long, Answer> answersByReplicaId = new HashMap<>();
  private @Nullable WitnessList witnesses;

  private record Answer(Roster.Reader sender, long queryId) {}

  CommitWitnessPoll(ShardLog log) {
    this.log = log;
  }

  /** Returns the newest list that this replica knows. */
  @Nullable WitnessList getWitnesses() {
    return witnesses;
  }

  /** Keeps {@code list} if it is the newest, and returns whether it is. */
  boolean updateWitnesses(WitnessList list) {
    boolean isNewer =
        witnesses == null
            || list.term() > witnesses.term()
            || (list.term() == witnesses.term() && list.index() > witnesses.index());
    if (isNewer) {
      witnesses = list;
      answersByReplicaId.clear();
    }
    return isNewer;
  }

  /** The log must have been committed up to the commit index in {@code reply}. */
  void addReply(Roster.Reader sender, WitnessReply reply) {
    if (witnesses != null
        && witnesses.members().contains(new CommitWitness(sender.nodeId(), reply.replicaId()))) {
      answersByReplicaId.put(reply.replicaId(), new Answer(sender, reply.queryId()));
    }
  }

  /**
   * Returns the newest query for which the proof holds, or {@link ReadBarrier#NO_QUERY}.
   *
   * @param term this replica's highest term
   * @param primaryProcess the primary of {@code term}, if it is known
   */
  long findProvenQueryId(long term, Roster.@Nullable Reader primaryProcess) {
    if (witnesses == null || !coversLog(witnesses) || term > witnesses.term() + 1) {
      return ReadBarrier.NO_QUERY;
    }
    boolean coversTerm = term == witnesses.term();
    long queryId = Long.MAX_VALUE;
    for (CommitWitness witness : witnesses.members()) {
      Answer answer = answersByReplicaId.get(witness.replicaId());
      if (answer == null) {
        return ReadBarrier.NO_QUERY;
      }
      queryId = Math.min(queryId, answer.queryId);
      coversTerm |= answer.sender.equals(primaryProcess);
    }
    return coversTerm ? queryId : ReadBarrier.NO_QUERY;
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
