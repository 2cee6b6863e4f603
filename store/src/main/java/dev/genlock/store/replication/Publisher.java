package dev.genlock.store.replication;

import static dev.genlock.store.replication.DelayTimes.INTERVAL_NANOS;
import static dev.genlock.store.replication.DelayTimes.MAX_DELAY_NANOS;

import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.replication.PeerMessage.Poll;
import dev.genlock.store.replication.PeerMessage.Publication;
import dev.genlock.store.replication.PeerMessage.SnapshotNeeded;
import dev.genlock.store.replication.PeerMessage.VisibilityBounds;
import dev.genlock.store.state.InvisibleWrites;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.PendingKeys;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.TableCommand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A voter's part in a delayed shard. It keeps each applied entry, with the bounds of its {@link
 * DelayTimes visibility time}, until after that time, and answers the polls of the {@link
 * DelayedFollower}s. It keeps no state that a commit waits for.
 */
final class Publisher {
  /** The longest wait for the commit index, after which the reply names the undecided entries. */
  private static final long BARRIER_TIMEOUT_NANOS = 30_000_000;

  /**
   * How long visible entries are kept for replicas that pause or join. A checkpoint may remove them
   * from the disk at any time.
   */
  static final long RETENTION_NANOS = 10_000_000_000L;

  static final long MAX_RETAINED_BYTES = Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 128);

  /** The most entries whose times one answer names. */
  private static final int MAX_BOUNDS_COUNT = 256;

  final PublicationPacer pacer;

  private final ShardReplica replica;
  private final ReplicaContext context;
  private final ShardLog log;
  private final TreeMap<Long, Recent> recent = new TreeMap<>();
  private long recentByteCount;
  private @Nullable Decision decision;
  private List<LogEntry> undecidedEntries = List.of();
  private List<LogEntry> undecidedKeys = List.of();

  /** The last entry before {@link #recent}, which is visible by {@link #baseVisibleNanos}. */
  private long baseIndex;

  private long baseVisibleNanos;
  private long diskVersion = -1;

  /** The polls of this tick that got entries although they are not a forwarder's. */
  private int bypassCount;

  private record Decision(long term, long index, long timeNanos, long suspendedNanos) {}

  /** {@code suspendedNanos} names the clock of the entry's earliest time. */
  private record Recent(
      LogEntry entry,
      VisibilityBounds bounds,
      long appliedNanos,
      long suspendedNanos,
      long previousErasedEpoch) {}

  Publisher(ShardReplica replica, ReplicaContext context) {
    this.replica = replica;
    this.context = context;
    log = replica.getLog();
    pacer = new PublicationPacer(context.loop, describeShard());
  }

  /** This primary has decided its last entry, and has sent the decision to nobody yet. */
  void recordDecision() {
    long suspendedNanos = context.loop.getSuspendedNanos();
    long nowNanos = context.loop.getNanoTime();
    // Without the lease, a successor may have committed the entry earlier.
    decision =
        isReader(context.session.getLease())
            ? new Decision(log.getLastTerm(), log.getLastIndex(), nowNanos, suspendedNanos)
            : null;
  }

  /** Must precede the application of {@code entry}, which has committed. */
  void recordEntry(LogEntry entry) {
    long previousNanos = getVisibleNanos();
    long nowNanos = context.loop.getNanoTime();
    Decision own =
        decision != null && decision.index == entry.getIndex() && decision.term == entry.getTerm()
            ? decision
            : null;
    Long earliestNanos = own == null ? null : DelayTimes.computeFromDecision(own.timeNanos);
    long latestNanos =
        earliestNanos == null
            ? nowNanos + MAX_DELAY_NANOS
            : DelayTimes.getLater(earliestNanos, DelayTimes.computeFromCommit(nowNanos));
    recentByteCount += entry.getBytes().length;
    recent.put(
        entry.getIndex(),
        new Recent(
            entry,
            new VisibilityBounds(earliestNanos, DelayTimes.getLater(previousNanos, latestNanos)),
            nowNanos,
            own == null ? 0 : own.suspendedNanos,
            replica.getState().getErasedEpoch()));
    ShardState state = replica.getState();
    InvisibleWrites.Write write =
        new InvisibleWrites.Write(
            PendingKeys.collect(List.of(entry)), DelayTimes.getLater(previousNanos, latestNanos));
    state.setInvisibleWrites(state.getInvisibleWrites().withWrite(write, nowNanos));
    pacer.recordEntry(entry.getBytes().length);
  }

  /** Returns the time by which every applied entry is visible. */
  long getVisibleNanos() {
    followLog();
    return recent.isEmpty() ? baseVisibleNanos : recent.lastEntry().getValue().bounds.latestNanos();
  }

  /** Returns whether every applied command that {@code isSelected} accepts is visible. */
  boolean areCommandsVisible(Predicate<TableCommand> isSelected) {
    if (!isBaseVisible()) {
      return false;
    }
    for (Recent item : listInvisibleEntries()) {
      LogEntry entry = item.entry;
      for (int index = 0; index < entry.getCommandCount(); index++) {
        if (isSelected.test(entry.getCommand(index))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the epoch of the newest erasure that is visible, or 0 if that is not known. */
  long getVisibleErasedEpoch() {
    if (!isBaseVisible()) {
      return 0;
    }
    List<Recent> invisible = listInvisibleEntries();
    return invisible.isEmpty()
        ? replica.getState().getErasedEpoch()
        : invisible.getLast().previousErasedEpoch;
  }

  void tick() {
    bypassCount = 0;
    removeOldEntries();
    pacer.tick(describeShard());
  }

  void handlePoll(Roster.Reader sender, Poll poll) {
    Lease lease = context.session.getLease();
    Roster roster = replica.getRoster();
    if (poll.forcedRecoveryEpoch() != roster.forcedRecoveryEpoch()
        || !isReader(lease)
        || replica.awaitsRecovery(context.session.getImage())) {
      return;
    }
    followLog();
    if (roster.hasDelayedReader(sender.nodeId()) || describeShard().isImporting()) {
      pacer.recordPoll(sender.nodeId(), isLagging(poll.heldIndex()));
    }
    new PollAnswer(sender.nodeId(), poll, lease).start();
  }

  /** Only the primary gets the polls of all replicas. */
  private PublicationPacer.Shard describeShard() {
    Roster roster = replica.getRoster();
    int replicaCount = replica.getPrimary() == null ? 0 : roster.listDelayedReaders().size();
    Keyspace keyspace = context.session.getImage().keyspaces().get(roster.keyspaceId());
    if (keyspace == null) {
      return new PublicationPacer.Shard(replicaCount, 1, false);
    }
    Reshard reshard = keyspace.reshard();
    return reshard != null && reshard.idleShardIds().contains(roster.shardId())
        ? new PublicationPacer.Shard(replicaCount, reshard.idleShardIds().size(), true)
        : new PublicationPacer.Shard(replicaCount, keyspace.shardIds().size(), false);
  }

  /** Returns whether a replica with {@code heldIndex} has missed an entry for two intervals. */
  private boolean isLagging(long heldIndex) {
    long limitNanos = context.loop.getNanoTime() - 2 * INTERVAL_NANOS;
    Recent next = recent.get(heldIndex + 1);
    return heldIndex < baseIndex || (next != null && next.appliedNanos - limitNanos < 0);
  }

  /** Returns whether commits have waited for this process since {@code lease} was current. */
  private boolean isReader(Lease lease) {
    Roster.Reader self = context.session.getSelf();
    return replica.getRoster().hasReader(self.nodeId(), self.incarnation())
        && context.session.getImage().isLive(self.nodeId())
        && lease.mayRead(context.loop.getLeaseNanoTime());
  }

  /** The entries of a checkpoint or snapshot have committed by now. */
  void followLog() {
    if (diskVersion != log.getDiskVersion() || baseIndex + recent.size() != log.getCommitIndex()) {
      diskVersion = log.getDiskVersion();
      recent.clear();
      recentByteCount = 0;
      baseIndex = log.getCommitIndex();
      baseVisibleNanos = context.loop.getNanoTime() + MAX_DELAY_NANOS;
      replica.getState().setInvisibleWrites(new InvisibleWrites(baseVisibleNanos, List.of()));
    }
  }

  private boolean isBaseVisible() {
    followLog();
    return context.loop.getNanoTime() - baseVisibleNanos >= 0;
  }

  /** Returns the entries that may not be visible yet, the newest first. */
  private List<Recent> listInvisibleEntries() {
    long nowNanos = context.loop.getNanoTime();
    return recent.descendingMap().values().stream()
        .takeWhile(item -> nowNanos - item.bounds.latestNanos() < 0)
        .toList();
  }

  private void removeOldEntries() {
    followLog();
    long nowNanos = context.loop.getNanoTime();
    while (!recent.isEmpty()) {
      Recent oldest = recent.firstEntry().getValue();
      if (nowNanos - oldest.bounds.latestNanos()
          < (recentByteCount > MAX_RETAINED_BYTES ? 0 : RETENTION_NANOS)) {
        return;
      }
      recent.pollFirstEntry();
      recentByteCount -= oldest.entry.getBytes().length;
      baseVisibleNanos = oldest.bounds.latestNanos();
      baseIndex++;
    }
  }

  /** Every replica gets these with each poll, so they have no rows. */
  private List<LogEntry> listUndecidedKeys() {
    List<LogEntry> entries = log.getEntriesAfter(log.getCommitIndex());
    if (!entries.equals(undecidedEntries)) {
      undecidedEntries = entries;
      undecidedKeys = entries.stream().map(LogEntry::retainKeys).toList();
    }
    return undecidedKeys;
  }

  /** The one reply to a poll. */
  private final class PollAnswer {
    private final String nodeId;
    private final Poll poll;
    private final Lease lease;
    private final long logVersion = log.getDiskVersion();
    private boolean isAnswered;

    PollAnswer(String nodeId, Poll poll, Lease lease) {
      this.nodeId = nodeId;
      this.poll = poll;
      this.lease = lease;
    }

    void start() {
      replica.awaitCommitted(this::answer);
      if (!isAnswered) {
        context.loop.schedule(BARRIER_TIMEOUT_NANOS, () -> answer(false));
      }
    }

    /** {@code isCurrent} says that every entry that had committed before the poll is applied. */
    private void answer(boolean isCurrent) {
      if (isAnswered || logVersion != log.getDiskVersion()) {
        return;
      }
      isAnswered = true;
      followLog();
      boolean sendsEntries = poll.heldIndex() < log.getCommitIndex() && tryAdmitEntries();
      if (sendsEntries && poll.heldIndex() < baseIndex) {
        sendFromDisk();
        return;
      }
      long nowNanos = context.loop.getNanoTime();
      long suspendedNanos = context.loop.getSuspendedNanos();
      List<VisibilityBounds> bounds = new ArrayList<>();
      List<LogEntry> entries = new ArrayList<>();
      int byteCount = 0;
      for (long index = poll.heldIndex() + 1;
          index <= log.getCommitIndex()
              && bounds.size() < MAX_BOUNDS_COUNT
              && byteCount < context.limits.catchUpBytes();
          index++) {
        Recent item = recent.get(index);
        if (item == null) {
          bounds.add(new VisibilityBounds(null, baseVisibleNanos));
          continue;
        }
        // The clock has stood still since, so it is behind the one that the time refers to.
        bounds.add(
            item.suspendedNanos == suspendedNanos
                ? item.bounds
                : new VisibilityBounds(null, item.bounds.latestNanos()));
        if (sendsEntries) {
          entries.add(item.entry);
          byteCount += item.entry.getBytes().length;
        }
      }
      if (isReader(lease)) {
        boolean isComplete = poll.heldIndex() + bounds.size() >= log.getCommitIndex();
        List<LogEntry> undecided = isCurrent || !isComplete ? List.of() : listUndecidedKeys();
        sendPublication(
            new Publication(
                poll, nowNanos, suspendedNanos, bounds, entries, isComplete, undecided));
      }
    }

    /** Without a limit, late forwarders would overload the voter, which would make them later. */
    private boolean tryAdmitEntries() {
      return switch (poll.kind()) {
        case TIMES -> false;
        case FORWARDER -> true;
        case BYPASS -> 2 * bypassCount++ < context.visibilitySettings.maxFanOut();
      };
    }

    private void sendFromDisk() {
      VisibilityBounds bounds = new VisibilityBounds(null, baseVisibleNanos);
      log.readEntries(
          poll.heldIndex() + 1,
          baseIndex,
          context.links.getCopyBudget().limitMessageBytes(context.limits.catchUpBytes()),
          entries -> {
            if (entries.isEmpty() || entries.stream().anyMatch(LogEntry::isOversized)) {
              send(new SnapshotNeeded(poll.shardId(), 0, poll.heldIndex()));
            } else if (logVersion == log.getDiskVersion()) {
              sendPublication(
                  new Publication(
                      poll,
                      context.loop.getNanoTime(),
                      context.loop.getSuspendedNanos(),
                      Collections.nCopies(entries.size(), bounds),
                      entries,
                      false,
                      List.of()));
            }
          });
    }

    private void sendPublication(Publication publication) {
      context.metrics.publishedBytes.increment(
          publication.entries().stream().mapToInt(entry -> entry.getBytes().length).sum());
      send(publication);
    }

    private void send(PeerMessage message) {
      context.metrics.publications.increment();
      context.links.sendForRead(nodeId, message);
    }
  }
}
