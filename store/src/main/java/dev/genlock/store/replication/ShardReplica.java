package dev.genlock.store.replication;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.control.ReplicaReport;
import dev.genlock.store.lease.ReferenceInterval;
import dev.genlock.store.replication.PeerMessage.Append;
import dev.genlock.store.replication.PeerMessage.CommitWitness;
import dev.genlock.store.replication.PeerMessage.LogQuery;
import dev.genlock.store.replication.PeerMessage.LogReply;
import dev.genlock.store.replication.PeerMessage.Schedule;
import dev.genlock.store.replication.PeerMessage.SnapshotChunk;
import dev.genlock.store.replication.PeerMessage.SnapshotEnd;
import dev.genlock.store.replication.PeerMessage.SnapshotRequest;
import dev.genlock.store.replication.PeerMessage.WitnessList;
import dev.genlock.store.replication.PeerMessage.WitnessQuery;
import dev.genlock.store.replication.PeerMessage.WitnessReply;
import dev.genlock.store.state.PendingKeys;
import dev.genlock.store.state.ReadSchedule;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.TableCommand;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one shard. It owns the highest term, the {@link ReplicaRole} within it, and
 * the reads that wait for the log.
 *
 * <p>Terms are issued by the registry and are not saved. A restarted process learns a term at least
 * as high as any that it promised from its first image, and handles no message before that.
 */
public final class ShardReplica {
  private final ReplicaContext context;
  private final ShardState state;
  private final ShardLog log;
  private final ReadBarrier readBarrier;
  private final CommitWitnessPoll witnessPoll;
  private final CommitPromises promises;
  private final EntryVisibility visibility;
  private final SnapshotDonor snapshotDonor;
  private final ChangeReader changeReader;
  private final SourceDonor sourceDonor;
  private final ArchiveRepairer archiveRepairer;
  private @Nullable Roster roster;
  private ReplicaRole role;

  /** Set unless the shard is undelayed, or this is one of its delayed replicas. */
  private @Nullable Publisher publisher;

  private long replicaId;
  private long term;
  private long voterEpoch;
  private boolean mayHaveDiverged;
  private boolean isSuperseded;

  /** The primary of {@link #term}, or null if the roster that named it has no such reader. */
  private Roster.@Nullable Reader primaryProcess;

  ShardReplica(int shardId, ReplicaContext context, ReplicaKind kind) {
    this.context = context;
    replicaId = context.createId();
    state =
        new ShardState(
            shardId,
            context.memory,
            context.archives,
            context.loop.getRandom(),
            kind == ReplicaKind.VOTER);
    log = new ShardLog(state, context, kind, this::handleStored);
    visibility = new EntryVisibility(context, log, this::handleVisibilityTime);
    promises = new CommitPromises(context.loop);
    readBarrier =
        new ReadBarrier(
            shardId, log, visibility, context, this::sendCommitQuery, this::sendWitnessQueries);
    witnessPoll = new CommitWitnessPoll(log, context);
    snapshotDonor = new SnapshotDonor(this, context);
    changeReader = new ChangeReader(this, context);
    log.addCommitListener(changeReader::recordEntry);
    sourceDonor = new SourceDonor(this, context);
    archiveRepairer = new ArchiveRepairer(this, context);
    role = new Follower(this, context, 0, "");
  }

  public ShardState getState() {
    return state;
  }

  public ChangeReader getChangeReader() {
    return changeReader;
  }

  public long getTerm() {
    return term;
  }

  /** Returns an epoch since which this node's entry among the voters is unchanged. */
  long getVoterEpoch() {
    return voterEpoch;
  }

  /** Returns the primary role, if this replica has it. */
  public @Nullable Primary getPrimary() {
    return role instanceof Primary primary ? primary : null;
  }

  /** Returns whether this is a primary that has committed an entry of its own term. */
  public boolean isLeading() {
    return role instanceof Primary primary && primary.commitTracker.isEstablished();
  }

  /** Returns whether this is a primary that has applied every entry that a read has returned. */
  public boolean isCurrentPrimary() {
    return isUndecidedPrimary() || (isLeading() && visibility.isHidden());
  }

  /**
   * Passes true to {@code callback} once the state holds every entry that was committed before this
   * call, or false after a timeout. The result is meaningful only while the node is a leased
   * reader.
   */
  public void awaitCommitted(Consumer<Boolean> callback) {
    if (role instanceof DelayedFollower follower) {
      follower.entries.awaitVisible(callback);
    } else if (log.getLastIndex() == log.getCommitIndex() || isCurrent()) {
      callback.accept(true);
    } else if (isConfirmationLate()) {
      // Clients send pending keys to the primary. A refusal moves them to the other readers.
      callback.accept(false);
    } else {
      readBarrier.add(callback);
    }
  }

  public boolean isDelayedReplica() {
    return role instanceof DelayedFollower;
  }

  /** Returns whether a forced recovery may continue from this replica. */
  public boolean mayContinueShard() {
    return !(role instanceof DelayedFollower follower) || follower.isComplete();
  }

  /** Returns whether this is a delayed replica that has finished its snapshot and warm-up. */
  public boolean isServingDelayed() {
    return role instanceof DelayedFollower follower
        && follower.entries.isReady()
        && !context.isWarmingUp
        && !isSuperseded;
  }

  /**
   * Makes a delayed replica from before a forced recovery ignore all messages until {@link
   * #addDisk}. It then donates no rows, and refuses reads once its closure has expired.
   */
  void markSuperseded() {
    isSuperseded = true;
  }

  /** Returns whether this delayed replica has had no valid closure for seconds. */
  public boolean isLagging() {
    return role instanceof DelayedFollower follower && follower.entries.isLagging();
  }

  /** Returns whether this delayed replica does not hold all sources of its cell. */
  public boolean lacksSources() {
    return role instanceof DelayedFollower follower && follower.lacksSources();
  }

  /** Runs {@code task} once every read sees the entries that are applied now, possibly inline. */
  public void runWhenVisible(Runnable task) {
    if (publisher == null) {
      task.run();
    } else {
      DelayTimes.runAt(context.loop, publisher.getVisibleNanos(), task);
    }
  }

  /** Returns the table id of a data version of whose archive no voter has an intact copy, or 0. */
  public int findLostVersionId() {
    return archiveRepairer.findLostVersionId();
  }

  /** Returns whether every read sees the applied commands of {@code kind} for {@code tableId}. */
  public boolean isVisible(TableCommand.Kind kind, int tableId) {
    return publisher == null
        || publisher.areCommandsVisible(
            command -> command.kind() == kind && command.tableId() == tableId);
  }

  /** Returns the epoch of the newest erasure whose rows no read returns, or 0. */
  public long getVisibleErasedEpoch() {
    return publisher == null ? state.getErasedEpoch() : publisher.getVisibleErasedEpoch();
  }

  /** Returns whether a forced recovery has lost an erasure or a switch that is not repeated yet. */
  public boolean awaitsRecovery(ClusterImage image) {
    return RecoveredState.isOutdated(image, getRoster(), state);
  }

  @Nullable Publisher getPublisher() {
    return publisher;
  }

  /** Returns whether the tables hold only committed entries, and no part of a snapshot. */
  boolean mayDonateSnapshot() {
    Roster.Reader self = context.session.getSelf();
    return role instanceof DelayedFollower follower
        ? follower.entries.isReady()
        : getRoster().hasReader(self.nodeId(), self.incarnation()) && !isReceivingSnapshot();
  }

  /** Must precede the removal of a source's rows. */
  void endSnapshotTransfers() {
    snapshotDonor.close();
  }

  /** Makes a new replica a delayed one, or passes the roster to it. */
  void updateDelayedRoster(Roster newRoster) {
    roster = newRoster;
    term = newRoster.term();
    if (isDelayedReplica()) {
      role.updateRoster(newRoster);
    } else {
      role = new DelayedFollower(this, context);
    }
  }

  public ReplicaReport createReport(ClusterImage image) {
    SortedMap<Integer, Integer> outdatedVersionIds = new TreeMap<>();
    for (SourceGeneration source : image.sources().values()) {
      ShardTable table = state.findTable(source.id());
      int versionId =
          table == null
              ? source.id()
              : log.hasUncommittedSwitch(source.id())
                  ? table.getStagedVersionId()
                  : table.getVersionId();
      if (roster != null
          && source.keyspaceId() == roster.keyspaceId()
          && versionId != source.getSealedVersion().tableId()) {
        outdatedVersionIds.put(source.id(), versionId);
      }
    }
    return new ReplicaReport(
        log.hasDisk(),
        log.getLastTerm(),
        log.getLastIndex(),
        log.getCommitIndex(),
        log.getTimeMicros(),
        outdatedVersionIds);
  }

  ShardLog getLog() {
    return log;
  }

  ReadBarrier getReadBarrier() {
    return readBarrier;
  }

  CommitWitnessPoll getWitnessPoll() {
    return witnessPoll;
  }

  CommitPromises getPromises() {
    return promises;
  }

  EntryVisibility getVisibility() {
    return visibility;
  }

  long getReplicaId() {
    return replicaId;
  }

  Roster getRoster() {
    return Objects.requireNonNull(roster);
  }

  /** Returns null before the first image. */
  @Nullable Roster findRoster() {
    return roster;
  }

  long getRosterVersion() {
    return getRoster().version();
  }

  boolean isReceivingSnapshot() {
    return role instanceof Follower follower && follower.isReceivingSnapshot();
  }

  /**
   * Returns whether the log may hold entries that a forced recovery has discarded. Indexes cannot
   * show that, because they are issued again. Only a durable member whose disk does not precede the
   * recovery is known to have joined since.
   */
  boolean mayHaveDiverged() {
    return mayHaveDiverged;
  }

  void updateRoster(Roster newRoster) {
    String nodeId = context.session.getSelf().nodeId();
    if (newRoster.forcedRecoveryEpoch() > (roster == null ? 0 : roster.forcedRecoveryEpoch())) {
      boolean isDurable =
          newRoster.durable().contains(nodeId)
              && newRoster.voters().contains(new Roster.Voter(nodeId, context.disk.getDiskId()))
              && !newRoster.precedesRecovery(log.getLastTerm(), log.getLastIndex());
      mayHaveDiverged = !isDurable && (roster != null || log.getLastIndex() > 0);
    }
    if (roster == null || !Objects.equals(roster.findVoter(nodeId), newRoster.findVoter(nodeId))) {
      voterEpoch = context.session.getImage().epoch();
    }
    roster = newRoster;
    if (newRoster.isDelayed() && publisher == null) {
      publisher = new Publisher(this, context);
      log.addCommitListener(publisher::recordEntry);
      state.setReadSchedule(ReadSchedule.createForVoter(context.loop));
    }
    if (publisher != null) {
      // The roster may make this node a reader of a snapshot that is not visible yet.
      publisher.followLog();
    }
    if (newRoster.term() > term) {
      advanceTerm(newRoster.term(), newRoster.primary(), findPrimaryProcess(newRoster));
    }
    Roster.Reader self = context.session.getSelf();
    boolean isNamedPrimary =
        role instanceof Follower
            && newRoster.term() == term
            && newRoster.primary().equals(self.nodeId());
    if (isNamedPrimary && newRoster.recovering()) {
      role = new ColdRecovery(newRoster, context, createLogReply());
    } else if (isNamedPrimary && newRoster.readers().contains(self)) {
      Primary primary = new Primary(this, newRoster, context);
      role = primary;
      primary.start();
    } else {
      role.updateRoster(newRoster);
    }
  }

  /** Turns a cache or delayed replica that a forced recovery has chosen into a voter. */
  void addDisk() {
    isSuperseded = false;
    if (isDelayedReplica()) {
      endRole(term, "");
    }
    replicaId = context.createId();
    if (role instanceof Follower follower) {
      follower.abortSnapshot();
    }
    context.purger.recordWrite(state.getErasedEpoch());
    log.addDisk();
  }

  /** Turns a voter into a cache. */
  void dropDisk() {
    replicaId = context.createId();
    if (role instanceof Follower follower) {
      follower.abortSnapshot();
    }
    log.dropDisk();
    role.handleStored();
  }

  void close() {
    endRole(term, "");
    visibility.close();
    readBarrier.failAll();
    state.getDueApply().setExpected(false);
    log.clear();
  }

  void tick(Set<String> suspects) {
    readBarrier.tick();
    // An expected apply does not happen if a snapshot has replaced the log.
    state.getDueApply().notifyListeners();
    // A recovery must not end before the state of the recovery replica is on disk.
    if (!log.needsFirstCheckpoint()
        && !(role instanceof ColdRecovery && log.getStoredIndex() < log.getLastIndex())) {
      role.tick(suspects);
    }
    snapshotDonor.tick();
    changeReader.tick();
    if (publisher != null) {
      publisher.tick();
    }
    // A recovered replica knows no peer before the first image.
    if (roster != null) {
      archiveRepairer.tick();
    }
    if (isConfirmationLate()) {
      readBarrier.failAll();
    }
  }

  boolean hasCatchingUpPeer() {
    return role instanceof Primary primary && primary.hasCatchingUpPeer();
  }

  void receive(Roster.Reader sender, PeerMessage message) {
    if (isSuperseded) {
      return;
    }
    if (isDelayedReplica()
        && !(message instanceof SnapshotRequest || message instanceof SnapshotEnd)) {
      role.receive(sender, message);
      return;
    }
    switch (message) {
      case PeerMessage.Poll poll when publisher != null -> publisher.handlePoll(sender, poll);
      case PeerMessage.SourceRequest request -> sourceDonor.handleRequest(sender.nodeId(), request);
      case WitnessList list -> {
        if (witnessPoll.updateWitnesses(list)) {
          readBarrier.handleNewWitnesses();
        }
      }
      case WitnessQuery query -> {
        sendSchedule(sender.nodeId());
        answerWitnessQuery(query, reply -> context.links.sendForRead(sender.nodeId(), reply));
      }
      case WitnessReply reply -> handleWitnessReply(sender, reply);
      case SnapshotRequest request -> snapshotDonor.handleRequest(sender.nodeId(), request);
      case PeerMessage.ArchiveRequest request ->
          archiveRepairer.handleRequest(sender.nodeId(), request);
      case PeerMessage.ArchivePage page -> archiveRepairer.handlePage(page);
      case SnapshotEnd end -> {
        snapshotDonor.endTransfer(end.snapshotId());
        role.receive(sender, end);
      }
      case LogQuery query -> {
        advanceTerm(query.term(), sender.nodeId(), sender);
        if (query.term() == term && log.hasDisk()) {
          context.links.send(sender.nodeId(), createLogReply());
        }
      }
      default -> {
        if (message instanceof Append
            || (message instanceof SnapshotChunk chunk && chunk.hasArchives())) {
          advanceTerm(message.term(), sender.nodeId(), sender);
        }
        if (message.term() == term) {
          role.receive(sender, message);
        }
      }
    }
  }

  /** Applies the entries up to {@code index}, which must match the primary's log. */
  void commit(long index) {
    if (index > log.getCommitIndex()) {
      state.getDueApply().setExpected(true);
    }
    log.commit(index);
    handleLogChange();
  }

  /** Keeps {@code schedule} if it concerns the next entry to apply, and returns whether it does. */
  boolean updateSchedule(Schedule schedule) {
    boolean isKept = visibility.updateSchedule(schedule);
    handleLogChange();
    return isKept;
  }

  /** A reader that asks has missed a notice, and needs no further query once it has that. */
  void sendSchedule(String nodeId) {
    Schedule schedule = visibility.findSchedule();
    if (schedule != null) {
      context.links.sendForRead(nodeId, schedule);
    }
  }

  void handleClockSample(ReferenceInterval interval) {
    if (visibility.handleSample(interval)) {
      handleLogChange();
    }
  }

  /** Must follow every change of the log, its visibility or the commit phase. */
  void handleLogChange() {
    publishPendingKeys();
    witnessPoll.handleLogChange();
    readBarrier.handleCommit(isCurrent());
  }

  /**
   * Tells the read loops which keys they must not read. A key must be published before the replica
   * acknowledges or decides its entry, and until the entry is applied.
   */
  private void publishPendingKeys() {
    state.setPendingKeys(
        isUndecidedPrimary()
            ? PendingKeys.NONE
            : visibility.describeKeys(log.collectPendingKeys()));
    state.getDueApply().setExpected(visibility.isAppliedAfterHiding());
  }

  /** Returns whether no replica has applied more than this one, as long as it is a reader. */
  private boolean isCurrent() {
    return isUndecidedPrimary() || visibility.isHidden();
  }

  private boolean isUndecidedPrimary() {
    return role instanceof Primary primary && primary.commitTracker.isCurrent();
  }

  private void handleVisibilityTime(long index) {
    if (role instanceof Primary primary && primary.isEstablished()) {
      primary.commitTracker.handleVisibilityTime();
    } else {
      commit(index);
    }
  }

  private boolean isConfirmationLate() {
    return role instanceof Primary primary && primary.commitTracker.isConfirmationLate();
  }

  private static Roster.@Nullable Reader findPrimaryProcess(Roster roster) {
    return roster.readers().stream()
        .filter(reader -> reader.nodeId().equals(roster.primary()))
        .findFirst()
        .orElse(null);
  }

  private void advanceTerm(long newTerm, String primaryId, Roster.@Nullable Reader process) {
    if (newTerm <= term) {
      return;
    }
    term = newTerm;
    primaryProcess = process;
    endRole(newTerm, primaryId);
    // A former primary served its uncommitted keys without asking; now they are pending.
    publishPendingKeys();
    readBarrier.handleNewTerm();
  }

  private void endRole(long nextTerm, String nextPrimaryId) {
    ReplicaRole formerRole = role;
    role = new Follower(this, context, nextTerm, nextPrimaryId);
    formerRole.close();
    snapshotDonor.close();
    changeReader.close();
    archiveRepairer.close();
  }

  private void handleStored() {
    role.handleStored();
  }

  private void sendCommitQuery(long queryId) {
    if (role instanceof Follower follower) {
      follower.sendCommitQuery(queryId);
    }
  }

  private void sendWitnessQueries(long queryId) {
    WitnessList witnesses = witnessPoll.getWitnesses();
    if (isLeading() || witnesses == null) {
      return;
    }
    Roster.Reader self = context.session.getSelf();
    WitnessQuery query = witnessPoll.createQuery(state.getShardId(), queryId);
    for (CommitWitness witness : witnesses.members()) {
      if (!witness.nodeId().equals(self.nodeId())) {
        context.links.sendForRead(witness.nodeId(), query);
      }
    }
    answerWitnessQuery(query, reply -> handleWitnessReply(self, reply));
  }

  private void answerWitnessQuery(WitnessQuery query, Consumer<WitnessReply> receiver) {
    if (log.hasLostCommits()) {
      return;
    }
    Schedule decision = visibility.findDecision();
    // A time that lies ahead shows a live primary, whose decision a promise would only delay.
    long promiseNanos =
        decision == null && !visibility.isBeforeScheduledTime()
            ? promises.grantPromise(query.lastIndex(), query.promiseNanos())
            : 0;
    receiver.accept(
        new WitnessReply(
            query.shardId(),
            query.queryId(),
            replicaId,
            log.getCommitIndex(),
            log.getCommitTerm(),
            decision,
            promiseNanos,
            query.sentNanos()));
  }

  private void handleWitnessReply(Roster.Reader sender, WitnessReply reply) {
    if (isLeading()
        || !context.isOwnId(reply.queryId())
        || !log.contains(reply.commitIndex(), reply.commitTerm())) {
      return;
    }
    if (reply.commitIndex() > log.getCommitIndex()) {
      commit(reply.commitIndex());
    }
    Schedule decision = reply.decision();
    if (decision != null && decision.index() > log.getCommitIndex()) {
      updateSchedule(decision);
      return;
    }
    witnessPoll.addReply(sender, reply);
    CommitWitnessPoll.Proof proof = witnessPoll.findProof(term, primaryProcess);
    if (proof == null) {
      return;
    }
    if (proof.promiseEndNanos() != null) {
      context.metrics.promises.increment();
      visibility.recordPromise(proof.promiseEndNanos());
      publishPendingKeys();
    }
    readBarrier.handleWitnessReplies(proof.queryId(), visibility.isHidden());
  }

  private LogReply createLogReply() {
    return new LogReply(
        state.getShardId(), term, log.getLastTerm(), log.getLastIndex(), context.disk.getDiskId());
  }
}
