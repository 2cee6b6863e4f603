package dev.genlock.store.replication;

import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Tracks a primary's joiners: the live peers that should be readers and are not.
 *
 * <p>A joiner first catches up, and delays commits only as {@link CatchUpPacer} says. Once it is
 * near the end of the log, commits wait for it, and it is ready to be proposed when it holds every
 * entry from before that wait.
 */
final class JoinTracker {
  private static final int TIMEOUT_TICKS = 10;
  private static final int BACKOFF_TICKS = 20;

  private final ReplicaContext context;
  private final ShardLog log;
  private final PeerStreamSet streams;
  private final TreeSet<String> joinerIds = new TreeSet<>();

  /** The joiners that commits wait for, with the last index from before the wait. */
  private final TreeMap<String, Long> awaitedJoiners = new TreeMap<>();

  private int remainingBackoffTicks;

  JoinTracker(ReplicaContext context, ShardLog log, PeerStreamSet streams) {
    this.context = context;
    this.log = log;
    this.streams = streams;
  }

  int getJoinerCount() {
    return joinerIds.size();
  }

  Set<String> getAwaitedIds() {
    return awaitedJoiners.keySet();
  }

  /** Must run after the streams to replaced processes are closed, and before new ones start. */
  void updatePeers(Roster roster, Collection<Roster.Reader> peers) {
    joinerIds.clear();
    for (Roster.Reader peer : peers) {
      if (isJoiner(roster, peer)) {
        joinerIds.add(peer.nodeId());
      }
    }
    awaitedJoiners.keySet().removeIf(id -> streams.find(id) == null || !joinerIds.contains(id));
  }

  /** Makes commits wait for {@code nodeId} if it is a joiner. */
  void awaitJoiner(String nodeId) {
    if (remainingBackoffTicks == 0 && joinerIds.contains(nodeId)) {
      awaitedJoiners.putIfAbsent(nodeId, log.getLastIndex());
    }
  }

  /** Counts a new entry against the joiners that are catching up. */
  void recordEntry(int byteCount) {
    if (remainingBackoffTicks == 0) {
      joinerIds.forEach(nodeId -> streams.get(nodeId).pacer.recordEntry(byteCount));
    }
  }

  boolean isPacingCommit() {
    for (String nodeId : joinerIds) {
      if (streams.get(nodeId).pacer.isDelayingCommit()) {
        return true;
      }
    }
    return false;
  }

  /** Stops waiting for the joiners that have stalled a commit, and returns whether any had. */
  boolean releaseStalledJoiners(int stalledTicks) {
    if (stalledTicks == 0 || stalledTicks % TIMEOUT_TICKS != 0) {
      return false;
    }
    boolean hasReleased = awaitedJoiners.keySet().removeIf(streams::isBehind);
    for (PeerStream stream : streams.getAll()) {
      hasReleased |= stream.pacer.suspendPacing();
    }
    if (hasReleased) {
      remainingBackoffTicks = BACKOFF_TICKS;
    }
    return hasReleased;
  }

  /** Asks the joiners that have caught up for the acknowledgement that makes them ready. */
  void tick(long rosterVersion) {
    remainingBackoffTicks = Math.max(0, remainingBackoffTicks - 1);
    for (String nodeId : joinerIds) {
      PeerStream stream = streams.get(nodeId);
      boolean isStale =
          stream.getRosterVersion() != rosterVersion || !awaitedJoiners.containsKey(nodeId);
      if (isStale && stream.getMatchIndex() >= log.getCommitIndex()) {
        stream.probe();
      }
    }
  }

  List<RosterChange.Joiner> listReadyJoiners(long rosterVersion, long decidedIndex) {
    List<RosterChange.Joiner> readyJoiners = new ArrayList<>();
    awaitedJoiners.forEach(
        (nodeId, waitIndex) -> {
          PeerStream stream = streams.get(nodeId);
          // A replica is dropped or demoted only under a newer roster than it last acknowledged,
          // and that makes the compare-and-set fail.
          // One that was replaced during the wait has lost the entries decided since waitIndex.
          if (stream.getMatchIndex() >= Math.max(waitIndex, decidedIndex)
              && stream.getRosterVersion() == rosterVersion) {
            NodeInfo node = Objects.requireNonNull(context.session.getImage().nodes().get(nodeId));
            readyJoiners.add(
                new RosterChange.Joiner(stream.getPeer(), node.diskId(), stream.getKind()));
          }
        });
    return readyJoiners;
  }

  private boolean isJoiner(Roster roster, Roster.Reader peer) {
    if (roster.hasReader(peer.nodeId(), peer.incarnation())
        || roster.hasDeparting(peer.nodeId(), peer.incarnation())) {
      return false;
    }
    NodeInfo node = context.session.getImage().nodes().get(peer.nodeId());
    return node != null
        && node.live()
        && (roster.target().voters().contains(peer.nodeId())
            || roster.hasSynchronousCache(peer.nodeId())
            || roster.findVoter(peer.nodeId()) != null);
  }
}
