package dev.genlock.store.replication;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage.ProposeRoster;
import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.replication.PeerMessage.CommitReply;
import dev.genlock.store.replication.PeerMessage.CommitWitness;
import dev.genlock.store.replication.PeerMessage.Confirmation;
import dev.genlock.store.replication.PeerMessage.SnapshotAck;
import dev.genlock.store.replication.PeerMessage.WitnessList;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The primary of one shard for one term. It appends entries, commits them, and moves the roster
 * towards its target.
 *
 * <p>An entry is decided when every durable member has it on disk and every reader, departing
 * reader and awaited joiner has it in memory. The first entry of the term is empty, and older
 * entries commit only with it. Later entries are appended one at a time, each after the last has
 * committed.
 *
 * <p>Each later entry has witnesses, which are other durable members. They apply it first, and the
 * primary commits it when one has confirmed that. From the decision until then, the primary serves
 * neither the old nor the new rows. Readers can thus learn from the witnesses whether the entry is
 * visible anywhere; see {@link WitnessPoll}. An entry without witnesses commits with its decision.
 * If no witness confirms, an empty entry without witnesses follows and commits both: a reader that
 * holds it no longer relies on the witnesses.
 *
 * <p>A joiner first catches up without delaying commits. Once it is near the end of the log,
 * commits wait for it, and it is proposed when it holds every entry from before that wait. The
 * members of a proposal are awaited until the roster's version changes, which decides the outcome.
 */
public final class Primary {
  private static final int SUSPECT_TICKS = 20;
  private static final int JOINER_TIMEOUT_TICKS = 10;
  private static final int JOINER_BACKOFF_TICKS = 20;
  private static final int PROPOSAL_RETRY_TICKS = 4;
  private static final int HANDOVER_DELAY_TICKS = 20;
  private static final int JOIN_BATCH_TICKS = 20;
  private static final int CONFIRMATION_TIMEOUT_TICKS = 4;

  /** The primary needs one witness and a reader needs all, so two tolerate any single failure. */
  private static final int MAX_WITNESS_COUNT = 2;

  private final ReplicaContext context;
  private final ShardState state;
  private final ShardLog log;
  private final WitnessPoll witnessPoll;
  private final Runnable onCommit;
  private final long term;
  private final String selfId;
  private final TreeMap<String, PeerStream> streams = new TreeMap<>();

  /** The live peers that should be readers and are not. */
  private final TreeSet<String> joinerIds = new TreeSet<>();

  /** The joiners that commits wait for, with the last index from before the wait. */
  private final TreeMap<String, Long> awaitedJoiners = new TreeMap<>();

  /** The id of each node's last commit query that arrived while {@link #isCurrent} was false. */
  private final TreeMap<String, Long> deferredQueryIds = new TreeMap<>();

  /** The witnesses of the last entry. */
  private List<CommitWitness> witnesses = List.of();

  /** A member that blocked the last check. While it is behind, the others need no check. */
  private @Nullable String blockingMemberId;

  private long decidedIndex;
  private long decisionTick;
  private Roster roster;
  private @Nullable ProposeRoster proposal;
  private Listener listener = () -> {};
  private boolean closed;
  private long tickCount;
  private long rosterTick;
  private long nextJoinTick;
  private int stalledTicks;

  /** True if only a new image or a joiner can lead to a proposal. */
  private boolean isRosterSettled;

  /** The producer of entries. */
  public interface Listener {
    /** Every entry has committed, so {@link #append} is allowed. It must not be called inline. */
    void onIdle();

    /** The role ended. An uncommitted entry may still be committed by the next primary. */
    default void onClosed() {}
  }

  Primary(
      Roster roster,
      ReplicaContext context,
      ShardState state,
      ShardLog log,
      WitnessPoll witnessPoll,
      Runnable onCommit) {
    this.roster = roster;
    this.context = context;
    this.state = state;
    this.log = log;
    this.witnessPoll = witnessPoll;
    this.onCommit = onCommit;
    term = roster.term();
    selfId = context.session.getSelf().nodeId();
  }

  public void setListener(Listener newListener) {
    listener = newListener;
  }

  public boolean isIdle() {
    return !closed && isEstablished() && log.getCommitIndex() == log.getLastIndex();
  }

  public int getPeerCount() {
    return streams.size();
  }

  /** Appends the next entry. The primary must be idle. */
  public LogEntry append(LogEntry.Content content) {
    return appendEntry(content, chooseWitnesses());
  }

  /** Tells idle members the commit index. The next {@link #append} would do so too. */
  public void announceCommit() {
    streams.values().forEach(PeerStream::announceCommit);
  }

  /** Returns whether an entry of this term, and with it every earlier entry, has committed. */
  public boolean isEstablished() {
    return log.getCommitTerm() == term;
  }

  /** Returns whether no other replica can have applied an entry that this one has not. */
  boolean isCurrent() {
    return isEstablished() && decidedIndex <= log.getCommitIndex();
  }

  /** Returns whether a decision has been unconfirmed for a whole tick. */
  boolean isConfirmationLate() {
    return decidedIndex > log.getCommitIndex() && tickCount - decisionTick > 1;
  }

  boolean needsOldEntries() {
    return streams.values().stream().anyMatch(PeerStream::isCatchingUp);
  }

  void start() {
    context.metrics.primaryTerms.increment();
    appendEntry(LogEntry.Content.createEmpty(), List.of());
    updateRoster(roster);
  }

  /** Takes the roster of a new image, in which the roster or a node may have changed. */
  void updateRoster(Roster newRoster) {
    if (newRoster.version() != roster.version()) {
      proposal = null;
      rosterTick = tickCount;
    }
    roster = newRoster;
    isRosterSettled = false;
    blockingMemberId = null;
    Map<String, Roster.Reader> peers = listPeers();
    for (PeerStream stream : List.copyOf(streams.values())) {
      Roster.Reader peer = stream.getPeer();
      if (!peer.equals(peers.get(peer.nodeId()))) {
        streams.remove(peer.nodeId());
        stream.close();
      }
    }
    joinerIds.clear();
    peers.values().stream().filter(this::isJoiner).forEach(peer -> joinerIds.add(peer.nodeId()));
    awaitedJoiners.keySet().removeIf(id -> !streams.containsKey(id) || !joinerIds.contains(id));
    for (Roster.Reader peer : peers.values()) {
      if (!streams.containsKey(peer.nodeId())) {
        PeerStream stream =
            new PeerStream(
                peer,
                term,
                state,
                log,
                witnessPoll::getWitnesses,
                context,
                () -> awaitJoiner(peer.nodeId()));
        streams.put(peer.nodeId(), stream);
        stream.start();
      }
    }
    advance();
  }

  void handleAck(Roster.Reader sender, Ack ack) {
    PeerStream stream = streams.get(sender.nodeId());
    if (stream != null && stream.getPeer().equals(sender)) {
      stream.handleAck(ack);
      advance();
    }
  }

  void handleSnapshotAck(Roster.Reader sender, SnapshotAck ack) {
    PeerStream stream = streams.get(sender.nodeId());
    if (stream != null && stream.getPeer().equals(sender)) {
      stream.handleSnapshotAck(ack);
    }
  }

  void handleConfirmation(Confirmation confirmation) {
    // After a timeout the entry is no longer the last, and commits together with its successor.
    if (confirmation.index() == log.getLastIndex() && !isCurrent()) {
      commitLog();
    }
  }

  void handleCommitQuery(String nodeId, long queryId) {
    if (isCurrent()) {
      context.links.send(
          nodeId, new CommitReply(state.getShardId(), term, queryId, log.getCommitIndex()));
    } else {
      deferredQueryIds.put(nodeId, queryId);
    }
  }

  /** Decides the log if every awaited member holds it, and proposes joiners that are ready. */
  void advance() {
    long lastIndex = log.getLastIndex();
    if (decidedIndex < lastIndex
        && log.getStoredIndex() >= lastIndex
        && !hasBlockingMember()
        && awaitedJoiners.keySet().stream().noneMatch(this::isBehind)) {
      stalledTicks = 0;
      decidedIndex = lastIndex;
      decisionTick = tickCount;
      // Read loops must not miss a write that a witness, or another generation here, has shown.
      state.setPendingKeys(log.collectPendingKeys());
      if (witnesses.isEmpty()) {
        commitLog();
      } else {
        sendDecision();
      }
    }
    if (!awaitedJoiners.isEmpty()) {
      proposeRoster();
    }
  }

  void tick(Set<String> suspects) {
    tickCount++;
    streams.values().forEach(PeerStream::tick);
    if (decidedIndex == log.getLastIndex() && isConfirmationLate()) {
      retryDecision();
    }
    // Members are blamed only while this node's own disk is not the cause.
    if (log.getCommitIndex() < log.getLastIndex() && log.getStoredIndex() >= log.getLastIndex()) {
      stalledTicks++;
    }
    if (stalledTicks >= SUSPECT_TICKS) {
      for (String nodeId : listBlockingMembers()) {
        PeerStream stream = streams.get(nodeId);
        if (stream != null && roster.readers().contains(stream.getPeer())) {
          suspects.add(nodeId);
        }
      }
    }
    if (stalledTicks > 0
        && stalledTicks % JOINER_TIMEOUT_TICKS == 0
        && awaitedJoiners.keySet().removeIf(this::isBehind)) {
      nextJoinTick = tickCount + JOINER_BACKOFF_TICKS;
      advance();
    }
    for (String nodeId : joinerIds) {
      PeerStream stream = getStream(nodeId);
      boolean isStale =
          stream.getRosterVersion() != roster.version() || !awaitedJoiners.containsKey(nodeId);
      if (isStale && stream.getMatchIndex() >= log.getCommitIndex()) {
        stream.probe();
      }
    }
    if (proposal == null) {
      proposeRoster();
    } else if (tickCount % PROPOSAL_RETRY_TICKS == 0) {
      context.session.send(proposal);
    }
  }

  void close() {
    closed = true;
    streams.values().forEach(PeerStream::close);
    listener.onClosed();
  }

  private LogEntry appendEntry(LogEntry.Content content, List<CommitWitness> newWitnesses) {
    long index = log.getLastIndex() + 1;
    LogEntry entry = LogEntry.create(term, index, log.getLastTerm(), log.getCommitIndex(), content);
    log.append(entry);
    witnesses = newWitnesses;
    if (!witnesses.isEmpty()) {
      witnessPoll.updateWitnesses(new WitnessList(state.getShardId(), term, index, witnesses));
    }
    streams.values().forEach(PeerStream::sendNewEntries);
    return entry;
  }

  /** Returns no witnesses until every durable member has reported its replica id. */
  private List<CommitWitness> chooseWitnesses() {
    List<CommitWitness> chosen = new ArrayList<>(MAX_WITNESS_COUNT);
    for (String nodeId : roster.durable()) {
      if (nodeId.equals(selfId)) {
        continue;
      }
      PeerStream stream = streams.get(nodeId);
      if (stream == null || stream.getReplicaId() == 0) {
        return List.of();
      }
      if (chosen.size() < MAX_WITNESS_COUNT) {
        chosen.add(new CommitWitness(nodeId, stream.getReplicaId()));
      }
    }
    return chosen;
  }

  private void sendDecision() {
    for (CommitWitness witness : witnesses) {
      PeerStream stream = streams.get(witness.nodeId());
      if (stream != null && stream.getReplicaId() == witness.replicaId()) {
        stream.sendDecision(decidedIndex);
      }
    }
  }

  private void retryDecision() {
    if (tickCount - decisionTick > CONFIRMATION_TIMEOUT_TICKS) {
      context.metrics.unconfirmedDecisions.increment();
      appendEntry(LogEntry.Content.createEmpty(), List.of());
    } else {
      sendDecision();
    }
  }

  private void commitLog() {
    stalledTicks = 0;
    log.commit(decidedIndex);
    context.metrics.commits.increment();
    deferredQueryIds.forEach(this::handleCommitQuery);
    deferredQueryIds.clear();
    onCommit.run();
    listener.onIdle();
  }

  /** Returns the current process of each node that must or should hold the log. */
  private Map<String, Roster.Reader> listPeers() {
    Set<String> nodeIds = new TreeSet<>(roster.target().voters());
    nodeIds.addAll(roster.target().caches());
    roster.voters().forEach(voter -> nodeIds.add(voter.nodeId()));
    roster.readers().forEach(reader -> nodeIds.add(reader.nodeId()));
    roster.departing().forEach(member -> nodeIds.add(member.nodeId()));
    nodeIds.remove(selfId);
    Map<String, Roster.Reader> peers = new TreeMap<>();
    for (String nodeId : nodeIds) {
      NodeInfo node = context.session.getImage().nodes().get(nodeId);
      if (node != null
          && (node.live()
              || roster.durable().contains(nodeId)
              || roster.hasReader(nodeId, node.incarnation())
              || roster.hasDeparting(nodeId, node.incarnation())
              || (proposal != null && streams.containsKey(nodeId)))) {
        peers.put(nodeId, new Roster.Reader(nodeId, node.incarnation()));
      }
    }
    return peers;
  }

  private boolean hasBlockingMember() {
    if (blockingMemberId == null || !isBehind(blockingMemberId)) {
      List<String> blocking = listBlockingMembers();
      // Entries are sent in the order of the list, so its last member tends to answer last.
      blockingMemberId = blocking.isEmpty() ? null : blocking.getLast();
    }
    return blockingMemberId != null;
  }

  /** Returns the members of the roster or the proposal that lack the last entry. */
  private List<String> listBlockingMembers() {
    List<String> blocking = new ArrayList<>(0);
    addBlockingMembers(roster.durable(), roster.readers(), blocking);
    for (Roster.Departing member : roster.departing()) {
      addIfBlocking(member.nodeId(), member.incarnation(), blocking);
    }
    if (proposal != null) {
      addBlockingMembers(proposal.durable(), proposal.readers(), blocking);
    }
    return blocking;
  }

  private void addBlockingMembers(
      List<String> durable, List<Roster.Reader> readers, List<String> blocking) {
    for (String nodeId : durable) {
      if (!nodeId.equals(selfId) && (isBehind(nodeId) || !getStream(nodeId).hasDisk())) {
        blocking.add(nodeId);
      }
    }
    for (Roster.Reader reader : readers) {
      addIfBlocking(reader.nodeId(), reader.incarnation(), blocking);
    }
  }

  private void addIfBlocking(String nodeId, long incarnation, List<String> blocking) {
    boolean holdsLog =
        nodeId.equals(selfId)
            ? incarnation == context.session.getSelf().incarnation()
            : !isBehind(nodeId) && getStream(nodeId).getPeer().incarnation() == incarnation;
    if (!holdsLog) {
      blocking.add(nodeId);
    }
  }

  private boolean isBehind(String nodeId) {
    PeerStream stream = streams.get(nodeId);
    return stream == null || stream.getMatchIndex() < log.getLastIndex();
  }

  private PeerStream getStream(String nodeId) {
    return Objects.requireNonNull(streams.get(nodeId));
  }

  private boolean isJoiner(Roster.Reader peer) {
    if (roster.readers().contains(peer) || roster.hasDeparting(peer.nodeId(), peer.incarnation())) {
      return false;
    }
    NodeInfo node = context.session.getImage().nodes().get(peer.nodeId());
    return node != null
        && node.live()
        && (roster.target().contains(peer.nodeId()) || roster.findVoter(peer.nodeId()) != null);
  }

  private void awaitJoiner(String nodeId) {
    if (tickCount >= nextJoinTick && joinerIds.contains(nodeId)) {
      awaitedJoiners.putIfAbsent(nodeId, log.getLastIndex());
    }
  }

  /** Caches that join together share a roster change, because every node and client receives it. */
  private boolean waitsForMoreJoiners(List<RosterChange.Joiner> readyJoiners) {
    return tickCount - rosterTick < JOIN_BATCH_TICKS
        && !readyJoiners.isEmpty()
        && readyJoiners.stream().noneMatch(RosterChange.Joiner::hasDisk)
        && readyJoiners.size() < joinerIds.size();
  }

  private void proposeRoster() {
    // The registry rejects the proposals of a primary that is no live reader, each in a new epoch.
    ClusterImage image = context.session.getImage();
    if (proposal != null
        || (isRosterSettled && awaitedJoiners.isEmpty())
        || !image.isLive(selfId)
        || !roster.readers().contains(context.session.getSelf())) {
      return;
    }
    List<RosterChange.Joiner> readyJoiners = new ArrayList<>();
    awaitedJoiners.forEach(
        (nodeId, waitIndex) -> {
          PeerStream stream = getStream(nodeId);
          // A replica is dropped or demoted only under a newer roster than it last acknowledged,
          // and that makes the compare-and-set fail.
          // One that was replaced during the wait has lost the entries decided since waitIndex.
          if (stream.getMatchIndex() >= Math.max(waitIndex, decidedIndex)
              && stream.getRosterVersion() == roster.version()) {
            NodeInfo node = Objects.requireNonNull(image.nodes().get(nodeId));
            readyJoiners.add(
                new RosterChange.Joiner(stream.getPeer(), node.diskId(), stream.hasDisk()));
          }
        });
    if (waitsForMoreJoiners(readyJoiners)) {
      isRosterSettled = false;
      return;
    }
    boolean mayHandOver = tickCount - rosterTick >= HANDOVER_DELAY_TICKS;
    proposal = RosterChange.propose(roster, image::isLive, readyJoiners, mayHandOver);
    isRosterSettled = proposal == null && mayHandOver && readyJoiners.isEmpty();
    if (proposal != null) {
      context.metrics.rosterProposals.increment();
      context.session.send(proposal);
    }
  }
}
