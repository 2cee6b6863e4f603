package dev.genlock.store.replication;

import static dev.genlock.store.replication.DelayTimes.INTERVAL_NANOS;

import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceSet;
import dev.genlock.store.lease.ReferenceInterval;
import dev.genlock.store.replication.PeerMessage.EntryReply;
import dev.genlock.store.replication.PeerMessage.EntryRequest;
import dev.genlock.store.replication.PeerMessage.Poll;
import dev.genlock.store.replication.PeerMessage.Publication;
import dev.genlock.store.replication.PeerMessage.SnapshotChunk;
import dev.genlock.store.replication.PeerMessage.SnapshotEnd;
import dev.genlock.store.replication.PeerMessage.SnapshotNeeded;
import dev.genlock.store.replication.PeerMessage.SourcePage;
import dev.genlock.store.state.CheckpointHeader;
import dev.genlock.store.state.LogEntry;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The only role of a delayed replica, for which no commit waits. It fetches a snapshot, and then
 * polls the primary for {@link DelayedEntries}. While the primary is late, it polls another voter
 * too. Unless it is a forwarder, the voters send only the times, and a forwarder the entries.
 */
final class DelayedFollower implements ReplicaRole {
  /** A voter gets one poll at a time, so that a slow link carries no entry twice. */
  static final long POLL_TIMEOUT_NANOS = 1_000_000_000L;

  /** The closures of older publications have expired. */
  private static final int MAX_WAITING_PUBLICATION_COUNT = 8;

  final DelayedEntries entries;

  private final ShardReplica replica;
  private final ReplicaContext context;
  private final ShardLog log;
  private final SnapshotReceiver snapshotReceiver;
  private final EntryFetcher fetcher;
  private final EntryForwarder forwarder;
  private final SourceCopier copier;

  /** The publications of which the log lacks an entry, in the order of their arrival. */
  private final ArrayDeque<WaitingPublication> waitingPublications = new ArrayDeque<>();

  private final Map<String, Poll> openPollsByNodeId = new HashMap<>();
  private final Map<String, VoterClock> clocksByNodeId = new HashMap<>();

  /** Null once the snapshot is installed. */
  private @Nullable SnapshotFetcher snapshotFetcher;

  private SourceSet targetSources = SourceSet.ALL;
  private long fetchTerm;

  /** Smaller than the id of every poll about the present tables. */
  private long snapshotPollId;

  /** The time by which every row of the snapshot is visible. */
  private long snapshotVisibleNanos;

  private boolean isClosed;

  /** A clock counts as a new one after a restart, or a suspension of either machine. */
  private record ClockId(long incarnation, long suspendedNanos, long ownSuspendedNanos) {}

  private record VoterClock(ClockId id, ReferenceInterval interval) {}

  private record WaitingPublication(Publication publication, ReferenceInterval clock) {}

  DelayedFollower(ShardReplica replica, ReplicaContext context) {
    this.replica = replica;
    this.context = context;
    log = replica.getLog();
    copier = new SourceCopier(replica, context);
    log.addCommitListener(_ -> copier.loadDuePages());
    entries = new DelayedEntries(replica.getState(), log, context.loop, copier::loadDuePages);
    snapshotReceiver = new SnapshotReceiver(replica.getState(), log, context);
    fetcher = new EntryFetcher(replica, context);
    forwarder = new EntryForwarder(replica, context);
    followImage();
    startSnapshot();
    schedulePolls();
  }

  @Override
  public void updateRoster(Roster roster) {
    followImage();
    if (snapshotFetcher != null && roster.term() != fetchTerm) {
      startSnapshot();
    }
  }

  @Override
  public void receive(Roster.Reader sender, PeerMessage message) {
    SnapshotFetcher snapshot = snapshotFetcher;
    switch (message) {
      case Publication publication when snapshot == null -> handlePublication(sender, publication);
      case EntryReply reply when snapshot == null -> handleEntryReply(sender, reply);
      case SourcePage page -> copier.handlePage(page);
      case EntryRequest request ->
          forwarder.handleRequest(
              sender.nodeId(), request, snapshot == null && fetcher.isForwarder());
      case SnapshotNeeded notice when snapshot == null -> {
        // While the closure lasts, another voter may have the entries. Reads that it permits must
        // not meet the next snapshot either.
        if (notice.index() == log.getLastIndex() && entries.isExpired()) {
          startSnapshot();
        }
      }
      case SnapshotChunk chunk when snapshot != null -> handleSnapshotChunk(snapshot, chunk);
      case SnapshotEnd end when snapshot != null -> snapshot.handleEnd(end);
      default -> {}
    }
  }

  @Override
  public void tick(Set<String> suspects) {
    if (snapshotFetcher != null) {
      snapshotFetcher.tick();
    } else {
      copier.followTarget(targetSources);
      copier.tick();
    }
    requestMissingEntries();
    forwarder.removeOldEntries();
  }

  @Override
  public void close() {
    isClosed = true;
    copier.close();
    stopSnapshot();
    entries.reset();
  }

  boolean lacksSources() {
    return !replica.getState().getHeldSources().containsAll(targetSources);
  }

  /** Returns whether the tables and the log have every row up to the last index. */
  boolean isComplete() {
    return entries.isReady() && replica.getState().getHeldSources().isAll();
  }

  private void followImage() {
    fetcher.updateForwarders();
    targetSources =
        context
            .session
            .getImage()
            .getTargetSources(context.session.getSelf().nodeId(), replica.getRoster().keyspaceId());
  }

  private void startSnapshot() {
    stopSnapshot();
    entries.reset();
    replica.endSnapshotTransfers();
    copier.reset(targetSources);
    openPollsByNodeId.clear();
    waitingPublications.clear();
    fetchTerm = replica.getRoster().term();
    snapshotFetcher = new SnapshotFetcher(replica, context, fetchTerm, snapshotReceiver);
    snapshotFetcher.start();
  }

  private void stopSnapshot() {
    if (snapshotFetcher != null) {
      snapshotFetcher.stop();
      snapshotFetcher = null;
      snapshotReceiver.abort();
    }
  }

  private void handleSnapshotChunk(SnapshotFetcher snapshot, SnapshotChunk chunk) {
    long snapshotId = chunk.snapshotId();
    if (!snapshot.isFetching(snapshotId)) {
      return;
    }
    if (chunk.sequence() == 0 && !snapshotReceiver.isReceiving(snapshotId)) {
      snapshotReceiver.tryBegin(snapshotId, CheckpointHeader.decode(chunk.data()));
    }
    snapshotReceiver.receive(
        chunk,
        snapshot::handleChunkStored,
        () -> {
          stopSnapshot();
          snapshotPollId = context.createId();
          snapshotVisibleNanos = context.loop.getNanoTime() + DelayTimes.MAX_DELAY_NANOS;
        });
  }

  /** The shards of one primary share their frames, and different primaries answer in turn. */
  private void schedulePolls() {
    long seed =
        replica.getRoster().primary().hashCode()
            + 0x1_0000_0001L * context.session.getSelf().nodeId().hashCode();
    long phaseNanos = (seed * 0x9E3779B97F4A7C15L) >>> Integer.SIZE;
    long minDelayNanos = INTERVAL_NANOS / 4;
    context.loop.schedule(
        minDelayNanos
            + Math.floorMod(
                phaseNanos - context.loop.getNanoTime() - minDelayNanos, INTERVAL_NANOS),
        this::pollVoters);
  }

  private void pollVoters() {
    if (isClosed) {
      return;
    }
    schedulePolls();
    if (snapshotFetcher != null) {
      return;
    }
    entries.update();
    Roster roster = replica.getRoster();
    boolean isPrimaryLate = openPollsByNodeId.containsKey(roster.primary());
    long nowNanos = context.loop.getNanoTime();
    openPollsByNodeId.values().removeIf(poll -> nowNanos - poll.sentNanos() > POLL_TIMEOUT_NANOS);
    trySendPoll(roster.primary());
    if (isPrimaryLate) {
      for (Roster.Reader voter : roster.readers()) {
        if (trySendPoll(voter.nodeId())) {
          break;
        }
      }
    }
  }

  private boolean trySendPoll(String nodeId) {
    if (openPollsByNodeId.containsKey(nodeId)) {
      return false;
    }
    long suspendedNanos = context.loop.getSuspendedNanos();
    Poll poll =
        new Poll(
            replica.getState().getShardId(),
            replica.getRoster().forcedRecoveryEpoch(),
            context.createId(),
            log.getLastIndex(),
            context.loop.getNanoTime(),
            suspendedNanos,
            fetcher.choosePollKind());
    openPollsByNodeId.put(nodeId, poll);
    context.links.sendForRead(nodeId, poll);
    return true;
  }

  private void handlePublication(Roster.Reader sender, Publication publication) {
    Poll poll = publication.poll();
    if (!isCurrentId(poll.pollId())) {
      return;
    }
    boolean wasOpen = openPollsByNodeId.remove(sender.nodeId(), poll);
    if (waitingPublications.size() == MAX_WAITING_PUBLICATION_COUNT) {
      waitingPublications.removeFirst();
    }
    waitingPublications.add(
        new WaitingPublication(publication, addClockSample(sender, publication)));
    addEntries(publication.entries());
    if (poll.kind() == Poll.Kind.FORWARDER) {
      forwarder.addEntries(publication.entries());
    }
    if (wasOpen && !publication.isComplete() && !publication.entries().isEmpty()) {
      trySendPoll(sender.nodeId());
    }
  }

  private void handleEntryReply(Roster.Reader sender, EntryReply reply) {
    if (isCurrentId(reply.requestId())) {
      fetcher.recordReply(sender.nodeId(), reply);
      addEntries(copier.coversSources(reply.requestId()) ? reply.entries() : List.of());
    }
  }

  /** Returns whether a poll or request with {@code id} concerned the present tables. */
  private boolean isCurrentId(long id) {
    return context.isOwnId(id) && id >= snapshotPollId;
  }

  /** A closure counts only once the log holds every entry that precedes it. */
  private void addEntries(List<LogEntry> received) {
    for (var iterator = waitingPublications.iterator(); iterator.hasNext(); ) {
      WaitingPublication waiting = iterator.next();
      entries.addEntries(received, waiting.publication, waiting.clock);
      if (log.getLastIndex() >= waiting.publication.getLastIndex()) {
        iterator.remove();
        addClosure(waiting.publication);
      }
    }
    requestMissingEntries();
    entries.update();
  }

  private void addClosure(Publication publication) {
    Poll poll = publication.poll();
    if (publication.isComplete()) {
      entries.addClosure(poll.sentNanos() + poll.suspendedNanos(), publication.undecided());
      if (publication.undecided().isEmpty() && poll.sentNanos() - snapshotVisibleNanos >= 0) {
        entries.markReady();
      }
    }
  }

  private void requestMissingEntries() {
    fetcher.requestEntries(
        waitingPublications.isEmpty()
            ? 0
            : waitingPublications.getLast().publication.getLastIndex(),
        copier.getRequestedSources());
  }

  private ReferenceInterval addClockSample(Roster.Reader sender, Publication publication) {
    Poll poll = publication.poll();
    ClockId id =
        new ClockId(sender.incarnation(), publication.suspendedNanos(), poll.suspendedNanos());
    VoterClock clock = clocksByNodeId.get(sender.nodeId());
    if (clock == null || !clock.id.equals(id) || !clock.interval.isBounded()) {
      clock = new VoterClock(id, new ReferenceInterval(sender.incarnation()));
      clock.interval.updateSuspendedNanos(poll.suspendedNanos());
      clocksByNodeId.put(sender.nodeId(), clock);
    }
    clock.interval.addSample(poll.sentNanos(), publication.timeNanos(), context.loop.getNanoTime());
    return clock.interval;
  }
}
