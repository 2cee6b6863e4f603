package dev.genlock.store.replication;

import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage.ProposeRoster;
import dev.genlock.store.replication.PeerMessage.LogQuery;
import dev.genlock.store.replication.PeerMessage.LogReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the next primary of a shard that has no live reader among its durable members.
 *
 * <p>It fences the durable members at the new term and takes the highest log among at least a
 * majority-sized subset, of which one must carry its recorded disk id. Every intact durable disk
 * holds every committed entry, so this tolerates one old or empty disk. A log from before a forced
 * recovery never wins, so the shard then waits for another disk or another such recovery.
 */
final class ColdRecovery implements ReplicaRole {
  private static final int RETRY_TICKS = 2;

  /**
   * How long to wait for more members than are required, which guards against a second bad disk.
   */
  private static final int GRACE_TICKS = 20;

  private final ReplicaContext context;
  private final TreeMap<String, Candidate> candidates = new TreeMap<>();
  private final List<String> unansweredIds = new ArrayList<>();
  private Roster roster;
  private long tickCount;

  private record Candidate(Roster.Reader process, LogReply log) {}

  ColdRecovery(Roster roster, ReplicaContext context, LogReply ownLog) {
    this.roster = roster;
    this.context = context;
    context.metrics.coldRecoveries.increment();
    handleReply(context.session.getSelf(), ownLog);
  }

  @Override
  public void updateRoster(Roster newRoster) {
    roster = newRoster;
  }

  @Override
  public void receive(Roster.Reader sender, PeerMessage message) {
    if (message instanceof LogReply reply) {
      handleReply(sender, reply);
    }
  }

  private void handleReply(Roster.Reader sender, LogReply reply) {
    candidates.merge(
        sender.nodeId(),
        new Candidate(sender, reply),
        (old, next) -> next.process.incarnation() >= old.process.incarnation() ? next : old);
  }

  @Override
  public void tick(Set<String> suspects) {
    if (tickCount > SilenceDetector.PROBE_DELAY_TICKS) {
      unansweredIds.forEach(context.links::awaitReply);
    }
    if (tickCount++ % RETRY_TICKS != 0) {
      return;
    }
    List<Candidate> current = new ArrayList<>();
    unansweredIds.clear();
    for (String nodeId : roster.durable()) {
      Candidate candidate = candidates.get(nodeId);
      NodeInfo node = context.session.getImage().nodes().get(nodeId);
      if (candidate != null
          && node != null
          && node.live()
          && node.incarnation() == candidate.process.incarnation()) {
        current.add(candidate);
      } else if (!nodeId.equals(roster.primary())) {
        unansweredIds.add(nodeId);
        context.links.send(nodeId, new LogQuery(roster.shardId(), roster.term()));
      }
    }
    if (current.size() >= roster.getMajority()
        && (current.size() == roster.durable().size() || tickCount > GRACE_TICKS)
        && current.stream().anyMatch(this::mayHoldAllCommits)) {
      proposePrimary(
          Collections.max(
              current,
              Comparator.<Candidate>comparingLong(candidate -> candidate.log.lastTerm())
                  .thenComparingLong(candidate -> candidate.log.lastIndex())
                  .thenComparing(this::hasRecordedDisk)
                  .thenComparing(
                      candidate -> candidate.process.nodeId().equals(roster.target().primary()))));
    }
  }

  private boolean mayHoldAllCommits(Candidate candidate) {
    return hasRecordedDisk(candidate)
        && !roster.precedesRecovery(candidate.log.lastTerm(), candidate.log.lastIndex());
  }

  private boolean hasRecordedDisk(Candidate candidate) {
    return roster.voters().contains(toVoter(candidate));
  }

  private static Roster.Voter toVoter(Candidate candidate) {
    return new Roster.Voter(candidate.process.nodeId(), candidate.log.diskId());
  }

  private void proposePrimary(Candidate winner) {
    String nodeId = winner.process.nodeId();
    List<Roster.Voter> voters =
        roster.voters().stream()
            .map(voter -> voter.nodeId().equals(nodeId) ? toVoter(winner) : voter)
            .toList();
    context.session.send(
        new ProposeRoster(
            roster.shardId(),
            roster.version(),
            nodeId,
            voters,
            roster.durable(),
            List.of(winner.process)));
  }
}
