package dev.genlock.registry.node;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.consensus.ConsensusLog;
import dev.genlock.registry.state.LogEntry;
import dev.genlock.registry.state.TransactionPart;
import dev.genlock.registry.time.ClusterClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends entries to the log and reports when they are applied. It also shares one no-op among all
 * callers that wait for a barrier, and limits the rate of those no-ops.
 *
 * <p>A commit is learned only by applying the entry locally, so it does not depend on whether this
 * node still leads.
 */
final class Proposer {
  private static final long BARRIER_TIMEOUT_NANOS = 5_000_000_000L;
  private static final long PART_TIMEOUT_NANOS = 1_000_000_000L;
  private static final long URGENT_BARRIER_INTERVAL_NANOS = 5_000_000L;

  /** The interval when only routine lease renewals wait, each of which has seconds to spare. */
  private static final long ROUTINE_BARRIER_INTERVAL_NANOS = 100_000_000L;

  /** An entry that is pending for this long is presumed lost or slow. */
  private static final long STALL_NANOS = 400_000_000L;

  /** {@code part} is null in a barrier. */
  private record Submission(
      @Nullable TransactionPart part,
      long submittedNanos,
      EventLoop.Timer timeout,
      Runnable onApplied,
      Runnable onFailure) {}

  private record BarrierWaiter(Runnable onPassed, Consumer<GenlockException> onFailure) {}

  private final EventLoop loop;
  private final ConsensusLog log;
  private final ClusterClock clock;
  private final long proposerId;
  private final TreeMap<Long, Submission> submissions = new TreeMap<>();
  private final TreeMap<Long, Submission> heldSubmissions = new TreeMap<>();
  private long nextSequence;
  private long appliedSequence = -1;

  private List<BarrierWaiter> barrierWaiters = new ArrayList<>();
  private boolean hasUrgentWaiter;
  private long barrierSequence = -1;
  private long barrierStartNanos;
  private EventLoop.@Nullable Timer barrierTimer;

  Proposer(EventLoop loop, ConsensusLog log, ClusterClock clock) {
    this.loop = loop;
    this.log = log;
    this.clock = clock;
    this.proposerId = loop.getRandom().nextLong();
    this.barrierStartNanos = loop.getNanoTime() - ROUTINE_BARRIER_INTERVAL_NANOS;
  }

  static GenlockException createCommitFailure() {
    return new GenlockException(
        ErrorCode.UNAVAILABLE, "the registry could not confirm the commit; the outcome is unknown");
  }

  /** Runs exactly one of the callbacks, never inline. */
  void appendPart(TransactionPart part, Runnable onApplied, Runnable onFailure) {
    submit(part, PART_TIMEOUT_NANOS, onApplied, onFailure);
  }

  private void submit(
      @Nullable TransactionPart part, long timeoutNanos, Runnable onApplied, Runnable onFailure) {
    long sequence = nextSequence++;
    EventLoop.Timer timeout = loop.schedule(timeoutNanos, () -> fail(sequence));
    Submission submission = new Submission(part, loop.getNanoTime(), timeout, onApplied, onFailure);
    submissions.put(sequence, submission);
    heldSubmissions.put(sequence, submission);
    appendHeldEntries();
  }

  /** Appends the entries that wait for {@link ClusterClock#confirmTime}, if it succeeds now. */
  void appendHeldEntries() {
    while (clock.confirmTime() && !heldSubmissions.isEmpty()) {
      Map.Entry<Long, Submission> held = heldSubmissions.pollFirstEntry();
      LogEntry entry =
          new LogEntry(proposerId, held.getKey(), clock.getTimeMicros(), held.getValue().part);
      log.append(entry.encode(), () -> fail(held.getKey()));
    }
  }

  void onApplied(LogEntry entry) {
    if (!isOwnEntry(entry)) {
      return;
    }
    appliedSequence = Math.max(appliedSequence, entry.sequence());
    Submission submission = submissions.remove(entry.sequence());
    if (submission != null) {
      submission.timeout.cancel();
      submission.onApplied.run();
    }
  }

  boolean isOwnEntry(LogEntry entry) {
    return entry.proposerId() == proposerId;
  }

  /** Returns true if the log has not committed anything that was submitted recently. */
  boolean isStalled() {
    Map.Entry<Long, Submission> oldest = submissions.higherEntry(appliedSequence);
    return oldest != null && loop.getNanoTime() - oldest.getValue().submittedNanos > STALL_NANOS;
  }

  /** Fails every submission, so that callers can retry at the next leader. */
  void failAll() {
    List.copyOf(submissions.keySet()).forEach(this::fail);
  }

  private void fail(long sequence) {
    heldSubmissions.remove(sequence);
    Submission submission = submissions.remove(sequence);
    if (submission != null) {
      submission.timeout.cancel();
      submission.onFailure.run();
    }
  }

  /** Runs {@code onPassed} after applying a no-op that is appended after this call. */
  void runAfterBarrier(boolean urgent, Runnable onPassed, Consumer<GenlockException> onFailure) {
    barrierWaiters.add(new BarrierWaiter(onPassed, onFailure));
    if (barrierWaiters.size() == 1 || (urgent && !hasUrgentWaiter)) {
      hasUrgentWaiter = urgent;
      scheduleBarrier();
    }
  }

  private void scheduleBarrier() {
    if (barrierTimer != null) {
      barrierTimer.cancel();
      barrierTimer = null;
    }
    if (barrierWaiters.isEmpty()) {
      return;
    }
    long intervalNanos =
        hasUrgentWaiter ? URGENT_BARRIER_INTERVAL_NANOS : ROUTINE_BARRIER_INTERVAL_NANOS;
    if (submissions.containsKey(barrierSequence)) {
      intervalNanos = STALL_NANOS;
    }
    long delayNanos = Math.max(0, barrierStartNanos + intervalNanos - loop.getNanoTime());
    barrierTimer = loop.schedule(delayNanos, this::startBarrier);
  }

  private void startBarrier() {
    List<BarrierWaiter> waiters = barrierWaiters;
    barrierWaiters = new ArrayList<>();
    hasUrgentWaiter = false;
    barrierTimer = null;
    barrierSequence = nextSequence;
    barrierStartNanos = loop.getNanoTime();
    submit(
        null,
        BARRIER_TIMEOUT_NANOS,
        () -> {
          scheduleBarrier();
          waiters.forEach(waiter -> waiter.onPassed.run());
        },
        () -> {
          GenlockException failure = createCommitFailure();
          scheduleBarrier();
          waiters.forEach(waiter -> waiter.onFailure.accept(failure));
        });
  }
}
