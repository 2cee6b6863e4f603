package dev.genlock.store.replication;

import static dev.genlock.store.replication.DelayTimes.INTERVAL_NANOS;

import dev.genlock.core.image.Roster;
import dev.genlock.store.lease.ReferenceInterval;
import dev.genlock.store.replication.PeerMessage.Poll;
import dev.genlock.store.replication.PeerMessage.Publication;
import dev.genlock.store.replication.PeerMessage.SnapshotChunk;
import dev.genlock.store.replication.PeerMessage.SnapshotEnd;
import dev.genlock.store.replication.PeerMessage.SnapshotNeeded;
import dev.genlock.store.state.CheckpointHeader;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The only role of a delayed replica, for which no commit waits. It fetches a snapshot, and then
 * polls the primary for {@link DelayedEntries}. While the primary is late, it polls another voter
 * too.
 */
final class DelayedFollower implements ReplicaRole {
  /** A voter gets one poll at a time, so that a slow link carries no entry twice. */
  private static final long POLL_TIMEOUT_NANOS = 1_000_000_000L;

  final DelayedEntries entries;

  private final ShardReplica replica;
  private final ReplicaContext context;
  private final ShardLog log;
  private final SnapshotReceiver snapshotReceiver;
  private final Map<String, Poll> openPollsByNodeId = new HashMap<>();
  private final Map<String, VoterClock> clocksByNodeId = new HashMap<>();

  /** Null once the snapshot is installed. */
  private @Nullable SnapshotFetcher snapshotFetcher;

  private long fetchTerm;

  /** Smaller than the id of every poll about the present tables. */
  private long snapshotPollId;

  /** The time by which every row of the snapshot is visible. */
  private long snapshotVisibleNanos;

  private boolean isClosed;

  /** A clock counts as a new one after a restart, or a suspension of either machine. */
  private record ClockId(long incarnation, long suspendedNanos, long ownSuspendedNanos) {}

  private record VoterClock(ClockId id, ReferenceInterval interval) {}

  DelayedFollower(ShardReplica replica, ReplicaContext context) {
    this.replica = replica;
    this.context = context;
    log = replica.getLog();
    entries = new DelayedEntries(replica.getState(), log, context.loop);
    snapshotReceiver = new SnapshotReceiver(replica.getState(), log, context);
    startSnapshot();
    schedulePolls();
  }

  @Override
  public void updateRoster(Roster roster) {
    if (snapshotFetcher != null && roster.term() != fetchTerm) {
      startSnapshot();
    }
  }

  @Override
  public void receive(Roster.Reader sender, PeerMessage message) {
    SnapshotFetcher fetcher = snapshotFetcher;
    switch (message) {
      case Publication publication when fetcher == null -> handlePublication(sender, publication);
      case SnapshotNeeded notice when fetcher == null -> {
        // While the closure lasts, another voter may have the entries. Reads that it permits must
        // not meet the next snapshot either.
        if (notice.index() == log.getLastIndex() && entries.isExpired()) {
          startSnapshot();
        }
      }
      case SnapshotChunk chunk when fetcher != null -> handleSnapshotChunk(fetcher, chunk);
      case SnapshotEnd end when fetcher != null -> fetcher.handleEnd(end);
      default -> {}
    }
  }

  @Override
  public void tick(Set<String> suspects) {
    if (snapshotFetcher != null) {
      snapshotFetcher.tick();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    stopSnapshot();
    entries.reset();
  }

  private void startSnapshot() {
    stopSnapshot();
    entries.reset();
    openPollsByNodeId.clear();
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

  private void handleSnapshotChunk(SnapshotFetcher fetcher, SnapshotChunk chunk) {
    long snapshotId = chunk.snapshotId();
    if (!fetcher.isFetching(snapshotId)) {
      return;
    }
    if (chunk.sequence() == 0 && !snapshotReceiver.isReceiving(snapshotId)) {
      snapshotReceiver.tryBegin(snapshotId, CheckpointHeader.decode(chunk.data()));
    }
    snapshotReceiver.receive(
        chunk,
        fetcher::handleChunkStored,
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
            suspendedNanos);
    openPollsByNodeId.put(nodeId, poll);
    context.links.sendForRead(nodeId, poll);
    return true;
  }

  private void handlePublication(Roster.Reader sender, Publication publication) {
    Poll poll = publication.poll();
    if (!context.isOwnId(poll.pollId()) || poll.pollId() < snapshotPollId) {
      return;
    }
    boolean wasOpen = openPollsByNodeId.remove(sender.nodeId(), poll);
    entries.addEntries(publication.entries(), addClockSample(sender, publication));
    if (publication.isComplete()) {
      entries.addClosure(poll.sentNanos() + poll.suspendedNanos(), publication.undecided());
      if (publication.undecided().isEmpty() && poll.sentNanos() - snapshotVisibleNanos >= 0) {
        entries.markReady();
      }
    } else if (wasOpen) {
      trySendPoll(sender.nodeId());
    }
    entries.update();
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
