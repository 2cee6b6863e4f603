package dev.genlock.store.replication;

import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.replication.PeerMessage.CommitQuery;
import dev.genlock.store.replication.PeerMessage.CommitWitness;
import dev.genlock.store.replication.PeerMessage.Confirmation;
import dev.genlock.store.replication.PeerMessage.SnapshotAck;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.LogEntry;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The primary of one shard for one term. It keeps a stream to each peer, and passes their progress
 * to {@link CommitTracker}, {@link JoinTracker} and {@link RosterProposer}.
 */
public final class Primary implements ReplicaRole {
  final CommitTracker commitTracker;

  private final ShardReplica replica;
  private final ReplicaContext context;
  private final PeerStreamSet streams;
  private final JoinTracker joinTracker;
  private final RosterProposer proposer;
  private Listener listener = () -> {};
  private boolean hasSavedVoters;
  private boolean closed;

  /** The producer of entries. */
  public interface Listener {
    /** Every entry has committed, so {@link #append} is allowed. It must not be called inline. */
    void onIdle();

    /** {@link #mayAppend} no longer waits for the layout. */
    default void onVotersSaved() {}

    /** The role ended. An uncommitted entry may still be committed by the next primary. */
    default void onClosed() {}
  }

  Primary(ShardReplica replica, Roster roster, ReplicaContext context) {
    this.replica = replica;
    this.context = context;
    streams = new PeerStreamSet(replica.getLog());
    joinTracker = new JoinTracker(context, replica.getLog(), streams);
    proposer = new RosterProposer(roster, context, joinTracker);
    commitTracker =
        new CommitTracker(
            replica, context, streams, joinTracker, proposer, () -> listener.onIdle());
  }

  public void setListener(Listener newListener) {
    listener = newListener;
  }

  public boolean isIdle() {
    return !closed && commitTracker.getPhase() == CommitTracker.Phase.IDLE;
  }

  /**
   * Returns whether the primary is idle, its saved layout names it as a voter, and its delayed
   * replicas can take another entry.
   */
  public boolean mayAppend() {
    Publisher publisher = replica.getPublisher();
    return isIdle() && hasSavedVoters && (publisher == null || publisher.pacer.allowsEntry());
  }

  /** Returns {@code limits}, or smaller ones while the delayed replicas cannot follow. */
  public BatchLimits limitEntries(BatchLimits limits) {
    Publisher publisher = replica.getPublisher();
    return publisher == null ? limits : publisher.pacer.limitEntries(limits);
  }

  /** Returns whether an entry of this term, and with it every earlier entry, has committed. */
  public boolean isEstablished() {
    return commitTracker.isEstablished();
  }

  /** Appends the next entry. The primary must be idle. */
  public LogEntry append(LogEntry.Content content) {
    return commitTracker.appendWitnessedEntry(content);
  }

  /** Tells idle members the commit index. The next {@link #append} would do so too. */
  public void announceCommit() {
    streams.announceCommit();
  }

  void start() {
    context.metrics.primaryTerms.increment();
    // A salvage reads only the voters of the saved layout, which may all have been replaced.
    context
        .session
        .getSavedLayout()
        .runWhenSaved(
            replica.getVoterEpoch(),
            () -> {
              hasSavedVoters = true;
              listener.onVotersSaved();
            });
    replica
        .getWitnessPoll()
        .addNextPrimary(
            replica.getTerm(),
            new CommitWitness(context.session.getSelf().nodeId(), replica.getReplicaId()));
    commitTracker.appendEmptyEntry();
    updateRoster(proposer.getRoster());
  }

  @Override
  public void updateRoster(Roster roster) {
    proposer.updateRoster(roster);
    commitTracker.handleRosterChange();
    Map<String, Roster.Reader> peers = listPeers(roster);
    streams.retainPeers(peers);
    joinTracker.updatePeers(roster, peers.values());
    streams.addPeers(peers.values(), this::createStream);
    handleProgress();
  }

  @Override
  public void receive(Roster.Reader sender, PeerMessage message) {
    PeerStream stream = streams.find(sender);
    switch (message) {
      case Ack ack when stream != null -> {
        stream.handleAck(ack);
        handleProgress();
      }
      case SnapshotAck ack when stream != null -> stream.handleSnapshotAck(ack);
      case Confirmation confirmation -> commitTracker.handleConfirmation(confirmation);
      case CommitQuery query -> commitTracker.handleCommitQuery(sender.nodeId(), query.queryId());
      default -> {}
    }
  }

  @Override
  public void tick(Set<String> suspects) {
    streams.tick();
    joinTracker.tick(proposer.getRoster().version());
    commitTracker.tick(suspects);
    proposer.tick(commitTracker.getDecidedIndex());
  }

  @Override
  public void handleStored() {
    handleProgress();
  }

  boolean hasCatchingUpPeer() {
    return streams.getAll().stream().anyMatch(PeerStream::isCatchingUp);
  }

  @Override
  public void close() {
    closed = true;
    commitTracker.close();
    streams.close();
    listener.onClosed();
  }

  /** Decides the log if every awaited member holds it, and proposes joiners that are ready. */
  private void handleProgress() {
    commitTracker.tryDecide();
    if (!joinTracker.getAwaitedIds().isEmpty()) {
      proposer.proposeRoster(commitTracker.getDecidedIndex());
    }
  }

  private PeerStream createStream(Roster.Reader peer) {
    return new PeerStream(
        peer,
        replica.getTerm(),
        replica.getState(),
        replica.getLog(),
        commitTracker::listEntryNotices,
        context,
        () -> joinTracker.awaitJoiner(peer.nodeId()),
        this::handleProgress);
  }

  /** Returns the current process of each node that must or should hold the log. */
  private Map<String, Roster.Reader> listPeers(Roster roster) {
    Set<String> nodeIds = new TreeSet<>(roster.target().voters());
    nodeIds.addAll(roster.listSynchronousCaches());
    roster.voters().forEach(voter -> nodeIds.add(voter.nodeId()));
    roster.readers().forEach(reader -> nodeIds.add(reader.nodeId()));
    roster.departing().forEach(member -> nodeIds.add(member.nodeId()));
    nodeIds.remove(context.session.getSelf().nodeId());
    Map<String, Roster.Reader> peers = new TreeMap<>();
    for (String nodeId : nodeIds) {
      NodeInfo node = context.session.getImage().nodes().get(nodeId);
      if (node != null
          && (node.live()
              || roster.durable().contains(nodeId)
              || roster.hasReader(nodeId, node.incarnation())
              || roster.hasDeparting(nodeId, node.incarnation())
              || (proposer.getProposal() != null && streams.find(nodeId) != null))) {
        peers.put(nodeId, new Roster.Reader(nodeId, node.incarnation()));
      }
    }
    return peers;
  }
}
