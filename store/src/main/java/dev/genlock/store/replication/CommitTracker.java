package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage.ProposeRoster;
import dev.genlock.store.replication.PeerMessage.CommitReply;
import dev.genlock.store.replication.PeerMessage.CommitWitness;
import dev.genlock.store.replication.PeerMessage.Confirmation;
import dev.genlock.store.replication.PeerMessage.ReferenceTime;
import dev.genlock.store.replication.PeerMessage.Schedule;
import dev.genlock.store.replication.PeerMessage.WitnessList;
import dev.genlock.store.state.LogEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The commit rule of one primary.
 *
 * <p>An entry is decided when every durable member has it on disk and every reader, departing
 * reader, proposed reader and awaited joiner has it in memory. The first entry of the term is
 * empty, and older entries commit only with it. Later entries are appended one at a time, each
 * after the last has committed.
 *
 * <p>Each later entry has witnesses, which are other durable members. They record the decision
 * first, and the primary goes on when one has confirmed that. Readers can thus learn from the
 * witnesses whether the entry is visible anywhere; see {@link CommitWitnessPoll}. If no witness
 * confirms, an empty entry without witnesses follows and commits both: a reader that holds it no
 * longer relies on the witnesses, their promises or the entry's time.
 *
 * <p>A confirmed entry commits, which means that it is applied, at once or at the time that the
 * {@link VisibilityPlanner} gave it. The readers learn of that decision in advance, and apply it at
 * the same time; see {@link EntryVisibility}.
 */
final class CommitTracker {
  private static final int SUSPECT_TICKS = 20;
  private static final int CONFIRMATION_TIMEOUT_TICKS = 4;

  /** Outlasts a promise, because the next entry makes the rows unreadable for a whole round. */
  private static final int SCHEDULED_CONFIRMATION_TIMEOUT_TICKS = 10;

  /** The primary needs one witness and a reader needs all, so two tolerate any single failure. */
  private static final int MAX_WITNESS_COUNT = 2;

  /** A shorter stall gets no entry of its own, so that a slow disk has no more syncs. */
  private static final long MIN_SAVED_STALL_MILLIS = 1000;

  /** The progress of the last entry. */
  enum Phase {
    IDLE,
    REPLICATING,
    AWAITING_CONFIRMATION,
    AWAITING_VISIBILITY
  }

  private final ShardReplica replica;
  private final ReplicaContext context;
  private final ShardLog log;
  private final PeerStreamSet streams;
  private final JoinTracker joinTracker;
  private final RosterProposer proposer;
  private final VisibilityPlanner planner;
  private final Runnable onIdle;
  private final int shardId;
  private final long term;
  private final Roster.Reader self;

  /** The id of each node's last commit query that arrived while the primary was not current. */
  private final TreeMap<String, Long> deferredQueryIds = new TreeMap<>();

  /** The witnesses of the last entry. */
  private List<CommitWitness> witnesses = List.of();

  /** A member that blocked the last check. While it is behind, the others need no check. */
  private @Nullable String blockingMemberId;

  private Phase phase = Phase.IDLE;
  private long decidedIndex;
  private long decisionAgeTicks;
  private int stalledTicks;
  private long lastEntryMicros;

  /** How long the last entry waited for its decision. The next one records it for the history. */
  private int stallMillis;

  /** The index and the cluster time of the last commit of several entries at once. */
  private long jointCommitIndex;

  private long jointCommitMicros;

  CommitTracker(
      ShardReplica replica,
      ReplicaContext context,
      PeerStreamSet streams,
      JoinTracker joinTracker,
      RosterProposer proposer,
      Runnable onIdle) {
    this.replica = replica;
    this.context = context;
    this.streams = streams;
    this.joinTracker = joinTracker;
    this.proposer = proposer;
    this.onIdle = onIdle;
    log = replica.getLog();
    shardId = replica.getState().getShardId();
    term = replica.getTerm();
    self = context.session.getSelf();
    planner =
        new VisibilityPlanner(
            shardId,
            context,
            log,
            replica.getState().getReadSamples(),
            streams,
            time -> announceSchedule(time, false));
  }

  Phase getPhase() {
    return phase;
  }

  long getDecidedIndex() {
    return decidedIndex;
  }

  int getStallMillis() {
    return stallMillis;
  }

  /** Returns a cluster time by which the committed entry at {@code index} had committed. */
  long getCommitBoundMicros(long index) {
    return index <= jointCommitIndex ? jointCommitMicros : context.session.getClusterTimeMicros();
  }

  /** Returns whether an entry of this term, and with it every earlier entry, has committed. */
  boolean isEstablished() {
    return log.getCommitTerm() == term;
  }

  /** Returns whether no other replica can have applied an entry that this one has not. */
  boolean isCurrent() {
    return isEstablished() && decidedIndex <= log.getCommitIndex();
  }

  /** Returns whether a decision has been unconfirmed for a whole tick. */
  boolean isConfirmationLate() {
    return phase != Phase.AWAITING_VISIBILITY
        && decidedIndex > log.getCommitIndex()
        && decisionAgeTicks > 1;
  }

  /** Returns what a peer must know besides the last entry. */
  List<PeerMessage> listEntryNotices() {
    List<PeerMessage> notices = new ArrayList<>(2);
    WitnessList witnessList = replica.getWitnessPoll().getWitnesses();
    if (witnessList != null) {
      notices.add(witnessList);
    }
    Schedule schedule = replica.getVisibility().findSchedule();
    if (schedule != null && schedule.term() == term) {
      notices.add(schedule);
    }
    return notices;
  }

  LogEntry appendWitnessedEntry(LogEntry.Content content) {
    return appendEntry(content, chooseWitnesses());
  }

  void appendEmptyEntry() {
    appendEntry(LogEntry.Content.createEmpty(), List.of());
  }

  void handleRosterChange() {
    blockingMemberId = null;
  }

  /** Decides the log if every awaited member holds it. */
  void tryDecide() {
    if (phase != Phase.REPLICATING
        || log.getStoredIndex() < log.getLastIndex()
        || hasBlockingMember()
        || joinTracker.isPacingCommit()) {
      return;
    }
    if (!isEstablished() && replica.getPromises().deferCommit(log.getLastIndex())) {
      // A promise ends for a reader when its log grows, which is sooner than the promised time.
      appendEmptyEntry();
      return;
    }
    Publisher publisher = replica.getPublisher();
    if (publisher != null) {
      publisher.recordDecision();
    }
    planner.handleDecision();
    measureStall();
    phase = Phase.AWAITING_CONFIRMATION;
    stalledTicks = 0;
    decidedIndex = log.getLastIndex();
    decisionAgeTicks = 0;
    // Read loops must not miss a write that a witness, or another generation here, has shown.
    replica.handleLogChange();
    if (witnesses.isEmpty()) {
      commitAtVisibilityTime();
    } else {
      sendDecision();
    }
  }

  void handleConfirmation(Confirmation confirmation) {
    // After a timeout the entry is no longer the last, and commits together with its successor.
    if (phase == Phase.AWAITING_CONFIRMATION && confirmation.index() == decidedIndex) {
      planner.handleConfirmation();
      commitAtVisibilityTime();
    }
  }

  /** The time of a decided entry has come. */
  void handleVisibilityTime() {
    if (phase == Phase.AWAITING_VISIBILITY) {
      context.metrics.scheduledCommits.increment();
      commitLog();
    }
  }

  void handleCommitQuery(String nodeId, long queryId) {
    planner.handleCommitQuery();
    replica.sendSchedule(nodeId);
    if (replica.isCurrentPrimary()) {
      context.links.sendForRead(
          nodeId, new CommitReply(shardId, term, queryId, log.getCommitIndex()));
    } else {
      deferredQueryIds.put(nodeId, queryId);
    }
  }

  void tick(Set<String> suspects) {
    decisionAgeTicks++;
    if (phase == Phase.IDLE && stallMillis >= MIN_SAVED_STALL_MILLIS) {
      appendEmptyEntry();
    }
    if (phase == Phase.AWAITING_CONFIRMATION && isConfirmationLate()) {
      retryDecision();
    }
    // Members are blamed only while this node's own disk is not the cause.
    if (phase == Phase.REPLICATING && log.getStoredIndex() >= log.getLastIndex()) {
      stalledTicks++;
    }
    if (stalledTicks >= SUSPECT_TICKS) {
      for (String nodeId : listBlockingMembers()) {
        PeerStream stream = streams.find(nodeId);
        if (stream != null && proposer.getRoster().readers().contains(stream.getPeer())) {
          suspects.add(nodeId);
        }
      }
    }
    if (joinTracker.releaseStalledJoiners(stalledTicks)) {
      blockingMemberId = null;
      tryDecide();
    }
  }

  void close() {
    planner.stopPostponing();
  }

  private void measureStall() {
    long waitedMillis = (context.session.getClusterTimeMicros() - lastEntryMicros) / 1000;
    stallMillis = lastEntryMicros == 0 ? 0 : Math.clamp(waitedMillis, 0, Integer.MAX_VALUE);
  }

  private LogEntry appendEntry(LogEntry.Content content, List<CommitWitness> newWitnesses) {
    long index = log.getLastIndex() + 1;
    LogEntry entry =
        LogEntry.create(term, index, log.getLastTerm(), log.getCommitIndex(), stallMillis, content);
    stallMillis = 0;
    lastEntryMicros = content.timeMicros();
    phase = Phase.REPLICATING;
    joinTracker.recordEntry(entry.getBytes().length);
    log.append(entry);
    replica.handleLogChange();
    witnesses = newWitnesses;
    if (!witnesses.isEmpty()) {
      replica.getWitnessPoll().updateWitnesses(new WitnessList(shardId, term, index, witnesses));
    }
    planner.handleAppend(isEstablished() && index == log.getCommitIndex() + 1);
    ReferenceTime visibleAt = planner.getVisibleAt();
    if (visibleAt != null) {
      replica.updateSchedule(new Schedule(shardId, term, index, visibleAt, false));
    }
    streams.sendNewEntries();
    return entry;
  }

  /**
   * Returns no witnesses until every durable member has reported its replica id. The primary and
   * the witnesses are in different zones where possible, so that a zone's loss is a single failure.
   */
  private List<CommitWitness> chooseWitnesses() {
    List<CommitWitness> candidates = new ArrayList<>();
    Set<String> zones = new HashSet<>();
    zones.add(context.getZone(self.nodeId()));
    int preferredCount = 0;
    for (String nodeId : proposer.getRoster().durable()) {
      if (nodeId.equals(self.nodeId())) {
        continue;
      }
      PeerStream stream = streams.find(nodeId);
      if (stream == null || stream.getReplicaId() == 0) {
        return List.of();
      }
      int index = zones.add(context.getZone(nodeId)) ? preferredCount++ : candidates.size();
      candidates.add(index, new CommitWitness(nodeId, stream.getReplicaId()));
    }
    return List.copyOf(candidates.subList(0, Math.min(MAX_WITNESS_COUNT, candidates.size())));
  }

  private void sendDecision() {
    for (CommitWitness witness : witnesses) {
      PeerStream stream = streams.find(witness.nodeId());
      if (stream != null && stream.getReplicaId() == witness.replicaId()) {
        stream.sendDecision(decidedIndex, planner.getVisibleAt());
      }
    }
  }

  private void retryDecision() {
    if (decisionAgeTicks
        > (planner.getVisibleAt() == null
            ? CONFIRMATION_TIMEOUT_TICKS
            : SCHEDULED_CONFIRMATION_TIMEOUT_TICKS)) {
      context.metrics.unconfirmedDecisions.increment();
      appendEmptyEntry();
    } else {
      sendDecision();
    }
  }

  private void commitAtVisibilityTime() {
    ReferenceTime visibleAt = planner.getVisibleAt();
    if (visibleAt == null) {
      commitLog();
    } else {
      phase = Phase.AWAITING_VISIBILITY;
      announceSchedule(visibleAt, true);
    }
  }

  private void announceSchedule(ReferenceTime visibleAt, boolean isDecided) {
    Schedule schedule = new Schedule(shardId, term, log.getLastIndex(), visibleAt, isDecided);
    replica.updateSchedule(schedule);
    streams.sendSchedule(schedule);
  }

  private void commitLog() {
    phase = Phase.IDLE;
    stalledTicks = 0;
    if (decidedIndex > log.getCommitIndex() + 1) {
      jointCommitIndex = decidedIndex;
      jointCommitMicros = context.session.getClusterTimeMicros();
    }
    replica.commit(decidedIndex);
    context.metrics.commits.increment();
    deferredQueryIds.forEach(this::handleCommitQuery);
    deferredQueryIds.clear();
    onIdle.run();
  }

  private boolean hasBlockingMember() {
    if (blockingMemberId == null || !streams.isBehind(blockingMemberId)) {
      List<String> blocking = listBlockingMembers();
      // Entries are sent in the order of the list, so its last member tends to answer last.
      blockingMemberId = blocking.isEmpty() ? null : blocking.getLast();
    }
    return blockingMemberId != null;
  }

  /** Returns the awaited members that lack the last entry. No other method lists them. */
  private List<String> listBlockingMembers() {
    List<String> blocking = new ArrayList<>(0);
    Roster roster = proposer.getRoster();
    addBlockingMembers(roster.durable(), roster.readers(), blocking);
    for (Roster.Departing member : roster.departing()) {
      addIfBlocking(new Roster.Reader(member.nodeId(), member.incarnation()), blocking);
    }
    ProposeRoster proposal = proposer.getProposal();
    if (proposal != null) {
      addBlockingMembers(proposal.durable(), proposal.readers(), blocking);
    }
    joinTracker.getAwaitedIds().stream().filter(streams::isBehind).forEach(blocking::add);
    return blocking;
  }

  private void addBlockingMembers(
      List<String> durable, List<Roster.Reader> readers, List<String> blocking) {
    for (String nodeId : durable) {
      if (!nodeId.equals(self.nodeId())
          && (streams.isBehind(nodeId) || streams.get(nodeId).getKind() != ReplicaKind.VOTER)) {
        blocking.add(nodeId);
      }
    }
    for (Roster.Reader reader : readers) {
      addIfBlocking(reader, blocking);
    }
  }

  private void addIfBlocking(Roster.Reader process, List<String> blocking) {
    PeerStream stream = streams.find(process);
    boolean holdsLog =
        stream == null ? process.equals(self) : stream.getMatchIndex() >= log.getLastIndex();
    if (!holdsLog) {
      blocking.add(process.nodeId());
    }
  }
}
