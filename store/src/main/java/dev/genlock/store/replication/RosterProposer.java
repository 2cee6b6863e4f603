package dev.genlock.store.replication;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage.ProposeRoster;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds a primary's roster, and moves it towards its target with one proposal at a time. A proposal
 * is outstanding until the roster's version changes, which decides its outcome.
 */
final class RosterProposer {
  private static final int RETRY_TICKS = 4;
  private static final int HANDOVER_DELAY_TICKS = 20;
  private static final int JOIN_BATCH_TICKS = 20;

  private final ReplicaContext context;
  private final JoinTracker joinTracker;
  private Roster roster;
  private @Nullable ProposeRoster proposal;
  private long rosterAgeTicks;

  /** True if only a new image or a joiner can lead to a proposal. */
  private boolean isRosterSettled;

  RosterProposer(Roster roster, ReplicaContext context, JoinTracker joinTracker) {
    this.roster = roster;
    this.context = context;
    this.joinTracker = joinTracker;
  }

  Roster getRoster() {
    return roster;
  }

  @Nullable ProposeRoster getProposal() {
    return proposal;
  }

  void updateRoster(Roster newRoster) {
    if (newRoster.version() != roster.version()) {
      proposal = null;
      rosterAgeTicks = 0;
    }
    roster = newRoster;
    isRosterSettled = false;
  }

  void tick(long decidedIndex) {
    rosterAgeTicks++;
    if (proposal == null) {
      proposeRoster(decidedIndex);
    } else if (rosterAgeTicks % RETRY_TICKS == 0) {
      context.session.send(proposal);
    }
  }

  void proposeRoster(long decidedIndex) {
    // The registry rejects the proposals of a primary that is no live reader, each in a new epoch.
    ClusterImage image = context.session.getImage();
    Roster.Reader self = context.session.getSelf();
    if (proposal != null
        || (isRosterSettled && joinTracker.getAwaitedIds().isEmpty())
        || !image.isLive(self.nodeId())
        || !roster.readers().contains(self)) {
      return;
    }
    // A handover before the term's first commit would end the witnesses' proof for rows in flight.
    // That commit waits for the departing readers anyway. After a forced recovery, only a committed
    // entry of a new term distinguishes the logs of further voters from discarded ones.
    if (decidedIndex == 0
        && (!roster.departing().isEmpty()
            || (roster.recoveryStart() != null && roster.voters().size() == 1))) {
      return;
    }
    List<RosterChange.Joiner> readyJoiners =
        joinTracker.listReadyJoiners(roster.version(), decidedIndex);
    if (isRosterSettled && readyJoiners.isEmpty()) {
      return;
    }
    if (waitsForMoreJoiners(readyJoiners)) {
      isRosterSettled = false;
      return;
    }
    boolean mayHandOver = rosterAgeTicks >= HANDOVER_DELAY_TICKS;
    proposal =
        RosterChange.propose(roster, image::isLive, context::getZone, readyJoiners, mayHandOver);
    isRosterSettled = proposal == null && mayHandOver && readyJoiners.isEmpty();
    if (proposal != null) {
      context.metrics.rosterProposals.increment();
      context.session.send(proposal);
    }
  }

  /** Caches that join together share a roster change, because every node and client receives it. */
  private boolean waitsForMoreJoiners(List<RosterChange.Joiner> readyJoiners) {
    return rosterAgeTicks < JOIN_BATCH_TICKS
        && !readyJoiners.isEmpty()
        && readyJoiners.stream().allMatch(joiner -> joiner.kind() == ReplicaKind.CACHE)
        && readyJoiners.size() < joinTracker.getJoinerCount();
  }
}
