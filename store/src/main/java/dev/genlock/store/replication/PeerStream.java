package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import dev.genlock.store.disk.DiskPressure;
import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.replication.PeerMessage.Append;
import dev.genlock.store.replication.PeerMessage.Decision;
import dev.genlock.store.replication.PeerMessage.Fragment;
import dev.genlock.store.replication.PeerMessage.ReferenceTime;
import dev.genlock.store.replication.PeerMessage.Schedule;
import dev.genlock.store.replication.PeerMessage.SnapshotAck;
import dev.genlock.store.replication.PeerMessage.SnapshotChunk;
import dev.genlock.store.replication.PeerMessage.SnapshotNeeded;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.StateScan;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the primary's log to one process and tracks how much of it that process holds. One message
 * is outstanding at a time. Uncommitted entries come from memory, older ones from disk, and a
 * snapshot replaces those that a checkpoint has removed. A cache fetches its snapshot from any
 * reader.
 */
final class PeerStream {
  static final long UNKNOWN_INDEX = -1;

  private static final int PROBE_TICKS = 3;
  private static final int RELAYED_PROBE_TICKS = 6;
  private static final int CHUNK_RETRY_TICKS = 10;
  private static final int ABANDON_TICKS = 60;
  private static final int PRESSURE_PROBE_TICKS = 20;

  /**
   * A joining cache that lacks more entries than this fetches a snapshot, which spares the primary.
   */
  private static final int MAX_CACHE_CATCH_UP_ENTRIES = 64;

  private static final int MAX_RESEND_BACKOFF_TICKS = 20;

  final CatchUpPacer pacer = new CatchUpPacer();

  private final Roster.Reader peer;
  private final long term;
  private final ShardState state;
  private final ShardLog log;
  private final Supplier<List<PeerMessage>> entryNotices;
  private final ReplicaContext context;
  private final Runnable onReachedTail;
  private final Runnable onCommitReleased;

  private long replicaId;
  private long rosterVersion;
  private ReplicaKind kind = ReplicaKind.VOTER;
  private long matchIndex = UNKNOWN_INDEX;
  private long sentIndex;
  private long sentTerm;
  private long sentDecisionIndex;
  private int silentTicks;
  private long idleTickCount;

  /** Unlike {@link #silentTicks}, this outlasts resends and abandoned snapshots. */
  private int unansweredTicks;

  /** The index of the last rejection that led to a resend, and the back-off for repeating that. */
  private long rejectedIndex = UNKNOWN_INDEX;

  private int resendBackoffTicks;
  private int remainingBackoffTicks;
  private boolean hasMatched;
  private boolean readingDisk;
  private boolean hasReachedTail;
  private boolean closed;
  private @Nullable Snapshot snapshot;

  private static final class Snapshot {
    final StateScan scan;
    SnapshotChunk chunk;
    boolean isWaitingForDisk;
    boolean isQueued;

    Snapshot(StateScan scan, SnapshotChunk chunk) {
      this.scan = scan;
      this.chunk = chunk;
    }
  }

  /**
   * @param entryNotices gives the messages that follow each message with entries
   * @param onReachedTail runs when a message carries everything that has been committed
   * @param onCommitReleased runs when {@link #pacer} ends a delay without an acknowledgement
   */
  PeerStream(
      Roster.Reader peer,
      long term,
      ShardState state,
      ShardLog log,
      Supplier<List<PeerMessage>> entryNotices,
      ReplicaContext context,
      Runnable onReachedTail,
      Runnable onCommitReleased) {
    this.peer = peer;
    this.term = term;
    this.state = state;
    this.log = log;
    this.entryNotices = entryNotices;
    this.context = context;
    this.onReachedTail = onReachedTail;
    this.onCommitReleased = onCommitReleased;
    sentIndex = log.getCommitIndex();
    sentTerm = log.getCommitTerm();
  }

  Roster.Reader getPeer() {
    return peer;
  }

  long getReplicaId() {
    return replicaId;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getRosterVersion() {
    return rosterVersion;
  }

  ReplicaKind getKind() {
    return kind;
  }

  /** Returns whether the peer is responsive and still needs committed entries. */
  boolean isCatchingUp() {
    return replicaId != 0 && matchIndex < log.getCommitIndex() && silentTicks < ABANDON_TICKS;
  }

  /** Sends the uncommitted entries, which every reader and intact durable member can accept. */
  void start() {
    sendAfter(log.getCommitIndex());
  }

  /** Sends what the peer lacks, unless a message is outstanding. */
  void sendNewEntries() {
    if (!isBusy() && matchIndex >= sentIndex && matchIndex < log.getLastIndex()) {
      silentTicks = 0;
      sendAfter(matchIndex);
    }
  }

  void sendDecision(long index, @Nullable ReferenceTime visibleAt) {
    sentDecisionIndex = index;
    context.links.send(
        peer.nodeId(), new Decision(state.getShardId(), term, index, replicaId, visibleAt));
  }

  /** A decided schedule replaces the announcement of the commit. */
  void sendSchedule(Schedule schedule) {
    if (sentIndex >= schedule.index() && sentDecisionIndex < schedule.index()) {
      if (schedule.isDecided() && matchIndex >= schedule.index()) {
        sentDecisionIndex = schedule.index();
      }
      context.links.multicast(peer.nodeId(), schedule);
    }
  }

  void announceCommit() {
    if (sentDecisionIndex < log.getCommitIndex()
        && matchIndex >= log.getCommitIndex()
        && matchIndex >= sentIndex) {
      sendAppend(log.getCommitIndex(), log.getCommitTerm(), false, List.of());
    }
  }

  /** Asks for an acknowledgement of the last message without repeating its entries. */
  void probe() {
    if (!isBusy()) {
      sendAppend(sentIndex, sentTerm, true, List.of());
    }
  }

  void handleAck(Ack ack) {
    unansweredTicks = 0;
    if (ack.replicaId() < replicaId) {
      return;
    }
    if (ack.replicaId() > replicaId) {
      replicaId = ack.replicaId();
      kind = ack.kind();
      hasMatched = false;
      rejectedIndex = UNKNOWN_INDEX;
      matchIndex = UNKNOWN_INDEX;
      endSnapshot();
    }
    rosterVersion = Math.max(rosterVersion, ack.rosterVersion());
    if (kind == ReplicaKind.VOTER) {
      context.diskBudget.recordPeerPressure(peer.nodeId(), ack.diskPressure());
    }
    if (ack.accepted()) {
      hasMatched = true;
      if (ack.index() >= log.getCommitIndex()) {
        pacer.suspendPacing();
      } else if (ack.index() > matchIndex && kind == ReplicaKind.VOTER) {
        pacer.recordAck(ack.index(), log.getCommitIndex());
      }
      matchIndex = Math.max(matchIndex, ack.index());
      if (snapshot != null && matchIndex >= snapshot.scan.getHeader().index()) {
        endSnapshot();
      }
      if (matchIndex >= log.getCommitIndex()) {
        onReachedTail.run();
      }
      sendNewEntries();
    } else if (!isBusy() && tryStartResend(ack.index())) {
      if (matchIndex < log.getCommitIndex()) {
        matchIndex = UNKNOWN_INDEX;
      }
      silentTicks = 0;
      sendAfter(Math.max(matchIndex, Math.min(ack.index(), log.getCommitIndex())));
    }
  }

  void handleSnapshotAck(SnapshotAck ack) {
    unansweredTicks = 0;
    Snapshot current = snapshot;
    if (current == null
        || ack.snapshotId() != current.chunk.snapshotId()
        || ack.sequence() != current.chunk.sequence()) {
      return;
    }
    silentTicks = 0;
    if (!current.isWaitingForDisk) {
      pacer.recordAck(matchIndex, log.getCommitIndex());
      sendNextChunk(current);
    }
  }

  private void sendNextChunk(Snapshot current) {
    if (snapshot != current) {
      return;
    }
    byte[] rows =
        current.scan.readChunk(
            context.links.getCopyBudget().limitMessageBytes(context.limits.chunkBytes()));
    current.isWaitingForDisk = rows.length == 0 && !current.scan.isFinished();
    if (current.isWaitingForDisk) {
      context.loop.schedule(ReplicaContext.SCAN_RETRY_NANOS, () -> sendNextChunk(current));
      return;
    }
    current.chunk =
        new SnapshotChunk(
            state.getShardId(),
            term,
            current.chunk.snapshotId(),
            current.chunk.sequence() + 1,
            true,
            current.scan.isFinished(),
            rows);
    submitChunk(current);
  }

  private void submitChunk(Snapshot current) {
    if (current.isQueued) {
      return;
    }
    current.isQueued = true;
    submitCopy(
        () -> {
          current.isQueued = false;
          if (snapshot != current) {
            return 0;
          }
          context.links.send(peer.nodeId(), current.chunk);
          pacer.recordMessage(current.chunk.data().length);
          return current.chunk.data().length;
        });
  }

  /** Slower commits would not speed up a message that waits for the budget. */
  private void submitCopy(IntSupplier sender) {
    context.links.getCopyBudget().submit(sender);
    if (context.links.getCopyBudget().hasWaitingMessages() && pacer.suspendPacing() && !closed) {
      onCommitReleased.run();
    }
  }

  void tick() {
    remainingBackoffTicks = Math.max(0, remainingBackoffTicks - 1);
    if (snapshot == null && matchIndex >= sentIndex) {
      probeDiskPressure();
      sendNewEntries();
      return;
    }
    if (snapshot != null && snapshot.isQueued) {
      return;
    }
    silentTicks++;
    if (++unansweredTicks > SilenceDetector.PROBE_DELAY_TICKS) {
      context.links.awaitReply(peer.nodeId());
    }
    if (snapshot == null) {
      if (silentTicks % getProbeTicks() == 0) {
        probe();
      }
    } else if (silentTicks >= ABANDON_TICKS) {
      endSnapshot();
    } else if (silentTicks % CHUNK_RETRY_TICKS == 0) {
      // The acknowledgement of the last chunk may be lost after the transfer has ended.
      if (snapshot.chunk.last()) {
        sendAppend(sentIndex, sentTerm, true, List.of());
      }
      submitChunk(snapshot);
    }
  }

  /** Refused writes cause no acknowledgement, so the end of a voter's pressure needs a probe. */
  private void probeDiskPressure() {
    if ((++idleTickCount + state.getShardId()) % PRESSURE_PROBE_TICKS == 0
        && kind == ReplicaKind.VOTER
        && context.diskBudget.getPressure(peer.nodeId()) != DiskPressure.NONE) {
      probe();
    }
  }

  void close() {
    closed = true;
    endSnapshot();
  }

  /** A congested link holds many probes, and their rejections must not each repeat the entries. */
  private boolean tryStartResend(long index) {
    if (index != rejectedIndex) {
      rejectedIndex = index;
      resendBackoffTicks = 1;
    } else if (remainingBackoffTicks > 0) {
      return false;
    }
    resendBackoffTicks = Math.min(MAX_RESEND_BACKOFF_TICKS, 2 * resendBackoffTicks);
    remainingBackoffTicks = resendBackoffTicks;
    return true;
  }

  /** Relays repeat a message themselves, and answer later. */
  private int getProbeTicks() {
    return context.links.getRoundPlan().isRelayed(state.getShardId())
        ? RELAYED_PROBE_TICKS
        : PROBE_TICKS;
  }

  private boolean isBusy() {
    return readingDisk || snapshot != null;
  }

  private void sendAfter(long index) {
    if (index >= log.getCommitIndex()) {
      sendEntries(index, log.getTerm(index), log.getEntriesAfter(index));
      return;
    }
    long lastIndex = log.getCommitIndex();
    if (kind == ReplicaKind.CACHE
        && !hasMatched
        && lastIndex - index > MAX_CACHE_CATCH_UP_ENTRIES) {
      startSnapshot(index);
      return;
    }
    readingDisk = true;
    log.readEntries(
        index + 1,
        lastIndex,
        context.links.getCopyBudget().limitMessageBytes(context.limits.catchUpBytes()),
        entries -> handleReadEntries(index, lastIndex, entries));
  }

  /** Sends the entries that the disk had after {@code index}. */
  private void handleReadEntries(long index, long lastIndex, List<LogEntry> entries) {
    boolean mayDelayCommits = hasReachedTail;
    hasReachedTail = false;
    if (closed) {
      return;
    }
    if (entries.isEmpty() || entries.stream().anyMatch(LogEntry::isOversized)) {
      readingDisk = false;
      startSnapshot(index);
      return;
    }
    Append append =
        new Append(
            state.getShardId(),
            term,
            index,
            entries.getFirst().getPreviousTerm(),
            log.getCommitIndex(),
            true,
            entries);
    int byteCount = entries.stream().mapToInt(entry -> entry.getBytes().length).sum();
    Runnable onSent = () -> recordSentEntries(append, lastIndex, byteCount);
    IntSupplier sender =
        () -> {
          if (closed) {
            return 0;
          }
          context.links.send(peer.nodeId(), append);
          onSent.run();
          return byteCount;
        };
    if (mayDelayCommits) {
      var _ = sender.getAsInt();
    } else if (needsFragments(entries.getLast())) {
      submitFragment(context.createId(), context.links.encodeFrame(append), 0, onSent);
    } else {
      submitCopy(sender);
    }
  }

  /**
   * Returns true if {@code lastEntry} exceeds the message limit of copies. No earlier entry of a
   * read can exceed it.
   */
  private boolean needsFragments(LogEntry lastEntry) {
    int byteCount = lastEntry.getBytes().length;
    return context.links.getCopyBudget().limitMessageBytes(byteCount) < byteCount;
  }

  private void submitFragment(long frameId, byte[] frame, int offset, Runnable onSent) {
    submitCopy(
        () -> {
          if (closed) {
            return 0;
          }
          int end = offset + context.links.getCopyBudget().limitMessageBytes(frame.length - offset);
          byte[] data = Arrays.copyOfRange(frame, offset, end);
          context.links.send(
              peer.nodeId(), new Fragment(state.getShardId(), frameId, frame.length, offset, data));
          if (end < frame.length) {
            submitFragment(frameId, frame, end, onSent);
          } else {
            onSent.run();
          }
          return data.length;
        });
  }

  private void recordSentEntries(Append append, long lastIndex, int byteCount) {
    readingDisk = false;
    sentIndex = append.previousIndex() + append.entries().size();
    sentTerm = append.entries().getLast().getTerm();
    pacer.recordMessage(byteCount);
    sendEntryNotices();
    if (sentIndex == lastIndex) {
      hasReachedTail = true;
      onReachedTail.run();
    }
  }

  private void sendEntries(long previousIndex, long previousTerm, List<LogEntry> entries) {
    sentIndex = previousIndex + entries.size();
    sentTerm = entries.isEmpty() ? previousTerm : entries.getLast().getTerm();
    sendAppend(previousIndex, previousTerm, true, entries);
    sendEntryNotices();
  }

  private void sendEntryNotices() {
    entryNotices.get().forEach(notice -> context.links.multicast(peer.nodeId(), notice));
  }

  private void sendAppend(
      long previousIndex, long previousTerm, boolean needsAck, List<LogEntry> entries) {
    long commitIndex = log.getCommitIndex();
    Append append =
        new Append(
            state.getShardId(), term, previousIndex, previousTerm, commitIndex, needsAck, entries);
    if (previousIndex < commitIndex) {
      // No other peer catches up with the same entries.
      context.links.send(peer.nodeId(), append);
    } else {
      context.links.multicast(peer.nodeId(), append);
    }
  }

  /**
   * Replaces the entries after {@code index}. If no transfer is free, the next probe is rejected
   * and leads here again.
   */
  private void startSnapshot(long index) {
    sentIndex = log.getCommitIndex();
    sentTerm = log.getCommitTerm();
    if (kind == ReplicaKind.CACHE) {
      context.links.multicast(peer.nodeId(), new SnapshotNeeded(state.getShardId(), term, index));
      return;
    }
    rejectedIndex = UNKNOWN_INDEX;
    if (matchIndex >= sentIndex || !context.tryStartTransfer(kind)) {
      return;
    }
    StateScan scan = new StateScan(state, sentIndex, sentTerm, true);
    snapshot =
        new Snapshot(
            scan,
            new SnapshotChunk(
                state.getShardId(),
                term,
                context.createId(),
                0,
                true,
                false,
                scan.getHeader().encode()));
    silentTicks = 0;
    context.links.send(peer.nodeId(), snapshot.chunk);
  }

  private void endSnapshot() {
    if (snapshot != null) {
      snapshot = null;
      context.endTransfer();
    }
  }
}
