package dev.genlock.store.replication;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.ReferenceInterval;
import dev.genlock.store.replication.PeerMessage.Publication;
import dev.genlock.store.replication.PeerMessage.VisibilityBounds;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.PendingKeys;
import dev.genlock.store.state.ReadSchedule;
import dev.genlock.store.state.ShardState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The unapplied entries of a delayed replica. It applies each when its visibility time has
 * certainly come, and holds the reads of its rows from when that time may have come.
 *
 * <p>A <em>closure</em> is a voter's statement that nothing else had committed when a poll arrived.
 * No other entry is then visible within the minimum delay after the poll was sent.
 */
final class DelayedEntries {
  private static final long READ_TIMEOUT_NANOS = 1_000_000_000L;
  private static final long MAX_EXPIRY_NANOS = 2_000_000_000L;
  private static final long NOT_READY = Long.MAX_VALUE;

  private final ShardState state;
  private final ShardLog log;
  private final EventLoop loop;
  private final Runnable onApplied;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private EventLoop.@Nullable Timer timer;
  private PendingKeys undecidedKeys = PendingKeys.NONE;

  /** Until this time on the lease clock, no entry after the log is visible. */
  private long closedNanos;

  /** The same for all entries other than those of {@link #undecidedKeys}. */
  private long deadlineNanos;

  /** The tables are exact, and not ahead of their time, once this entry is applied. */
  private long readyIndex = NOT_READY;

  /** Entries with the same visibility time, which is on {@code clock}. */
  private record Batch(
      long lastIndex,
      VisibilityBounds bounds,
      PendingKeys keys,
      ReferenceInterval clock,
      long closedNanos) {
    long getEarliestNanos() {
      Long earliestNanos = bounds.earliestNanos();
      return earliestNanos == null || !clock.isBounded()
          ? closedNanos
          : DelayTimes.getLater(closedNanos, clock.getEarliestArrivalNanos(earliestNanos));
    }

    long getDueNanos() {
      return clock.getLatestArrivalNanos(bounds.latestNanos());
    }
  }

  private record Waiter(long arrivalNanos, Consumer<Boolean> callback) {}

  DelayedEntries(ShardState state, ShardLog log, EventLoop loop, Runnable onApplied) {
    this.onApplied = onApplied;
    this.state = state;
    this.log = log;
    this.loop = loop;
    reset();
  }

  /** Refuses reads until {@link #markReady}, and forgets the entries. */
  void reset() {
    ReadSchedule expired = ReadSchedule.createExpired(loop);
    state.setReadSchedule(expired);
    closedNanos = expired.deadlineNanos();
    deadlineNanos = closedNanos;
    undecidedKeys = PendingKeys.NONE;
    readyIndex = NOT_READY;
    batches.clear();
    update();
  }

  boolean isReady() {
    return log.getCommitIndex() >= readyIndex;
  }

  boolean isExpired() {
    return loop.getLeaseNanoTime() - deadlineNanos >= 0;
  }

  /** Returns whether reads have been refused for so long that clients should stop trying. */
  boolean isLagging() {
    return loop.getLeaseNanoTime() - deadlineNanos >= MAX_EXPIRY_NANOS;
  }

  /** Lets reads begin once the present log is applied, unless they have begun. */
  void markReady() {
    readyIndex = Math.min(readyIndex, log.getLastIndex());
  }

  /** Adds those of the consecutive {@code entries} that the log lacks and that have bounds. */
  void addEntries(List<LogEntry> entries, Publication publication, ReferenceInterval clock) {
    List<LogEntry> missing =
        entries.stream()
            .filter(entry -> entry.getIndex() > log.getLastIndex())
            .filter(entry -> entry.getIndex() <= publication.getLastIndex())
            .toList();
    if (missing.isEmpty() || missing.getFirst().getIndex() != log.getLastIndex() + 1) {
      return;
    }
    int offset = (int) (log.getLastIndex() - publication.poll().heldIndex());
    List<VisibilityBounds> bounds = publication.bounds().subList(offset, offset + missing.size());
    int batchStart = 0;
    for (int index = 0; index < missing.size(); index++) {
      log.append(missing.get(index));
      if (index + 1 == missing.size() || !bounds.get(index + 1).equals(bounds.get(index))) {
        PendingKeys keys = PendingKeys.collect(missing.subList(batchStart, index + 1));
        batches.add(new Batch(log.getLastIndex(), bounds.get(index), keys, clock, closedNanos));
        batchStart = index + 1;
      }
    }
  }

  /** Records the closure of a poll that was sent at {@code sentNanos} on the lease clock. */
  void addClosure(long sentNanos, List<LogEntry> undecided) {
    long endNanos = sentNanos + DelayTimes.MIN_DELAY_NANOS;
    if (endNanos - deadlineNanos >= 0) {
      deadlineNanos = endNanos;
      undecidedKeys = PendingKeys.collect(undecided);
    }
    if (undecided.isEmpty()) {
      closedNanos = DelayTimes.getLater(closedNanos, endNanos);
    }
  }

  /** Passes true once every entry that may be visible now is applied, or false after a timeout. */
  void awaitVisible(Consumer<Boolean> callback) {
    waiters.add(new Waiter(loop.getLeaseNanoTime(), callback));
    update();
  }

  /** Applies the entries that are due. It must follow each change of the entries or the clocks. */
  void update() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    while (!batches.isEmpty() && loop.getNanoTime() - batches.getFirst().getDueNanos() >= 0) {
      log.commit(batches.removeFirst().lastIndex);
      onApplied.run();
    }
    if (!batches.isEmpty()) {
      long delayNanos = Math.max(0, batches.getFirst().getDueNanos() - loop.getNanoTime());
      timer = loop.schedule(delayNanos, this::update);
    }
    if (isReady()) {
      List<ReadSchedule.Batch> waiting = new ArrayList<>(batches.size());
      batches.forEach(
          batch -> waiting.add(new ReadSchedule.Batch(batch.keys, batch.getEarliestNanos())));
      state.setReadSchedule(
          new ReadSchedule(
              loop,
              deadlineNanos,
              waiting,
              new ReadSchedule.Batch(undecidedKeys, closedNanos),
              false));
    }
    releaseWaiters();
  }

  private void releaseWaiters() {
    for (Waiter waiter; (waiter = waiters.peekFirst()) != null; ) {
      boolean isCurrent =
          batches.isEmpty() || waiter.arrivalNanos - batches.getFirst().getEarliestNanos() < 0;
      if (!isCurrent && loop.getLeaseNanoTime() - waiter.arrivalNanos < READ_TIMEOUT_NANOS) {
        return;
      }
      waiters.removeFirst().callback.accept(isCurrent);
    }
  }
}
