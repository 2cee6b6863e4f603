package dev.genlock.registry.node;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.consensus.ConsensusLog;
import dev.genlock.registry.state.Command;
import dev.genlock.registry.state.LogEntry;
import dev.genlock.registry.state.RegistryState;
import dev.genlock.registry.time.ClusterClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends commands to the log and reports their outcomes. It also shares one no-op among all
 * callers that wait for a barrier, and limits the rate of those no-ops.
 *
 * <p>An outcome is learned only by applying the entry locally, so it does not depend on whether
 * this node still leads.
 */
final class Proposer {
  private static final long CATALOG_TIMEOUT_NANOS = 5_000_000_000L;
  private static final long INTERNAL_TIMEOUT_NANOS = 1_000_000_000L;
  private static final long URGENT_BARRIER_INTERVAL_NANOS = 5_000_000L;

  /** The interval when only routine lease renewals wait, each of which has seconds to spare. */
  private static final long ROUTINE_BARRIER_INTERVAL_NANOS = 100_000_000L;

  /** An entry that is pending for this long is presumed lost or slow. */
  private static final long STALL_NANOS = 400_000_000L;

  private record Submission(
      long submittedNanos,
      EventLoop.Timer timeout,
      Consumer<byte[]> onApplied,
      Consumer<GenlockException> onFailure) {}

  private record BarrierWaiter(Runnable onPassed, Consumer<GenlockException> onFailure) {}

  private final EventLoop loop;
  private final ConsensusLog log;
  private final ClusterClock clock;
  private final long proposerId;
  private final TreeMap<Long, Submission> submissions = new TreeMap<>();
  private final TreeMap<Long, Command> heldCommands = new TreeMap<>();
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

  /** Runs exactly one of the callbacks, never inline. */
  void submit(Command command, Consumer<byte[]> onApplied, Consumer<GenlockException> onFailure) {
    long sequence = nextSequence++;
    boolean mayAppend = heldCommands.isEmpty() && clock.confirmTime();
    byte[] entry = encodeEntry(sequence, command);
    if (entry.length > ConsensusLog.MAX_ENTRY_BYTES) {
      String message =
          "the change has %d bytes, but the limit is %d; split it"
              .formatted(entry.length, ConsensusLog.MAX_ENTRY_BYTES);
      loop.execute(() -> onFailure.accept(GenlockException.limitExceeded(message)));
      return;
    }
    long timeoutNanos =
        command instanceof Command.CatalogCommand || command instanceof Command.Barrier
            ? CATALOG_TIMEOUT_NANOS
            : INTERNAL_TIMEOUT_NANOS;
    EventLoop.Timer timeout = loop.schedule(timeoutNanos, () -> fail(sequence));
    submissions.put(sequence, new Submission(loop.getNanoTime(), timeout, onApplied, onFailure));
    if (mayAppend) {
      log.append(entry, () -> fail(sequence));
    } else {
      heldCommands.put(sequence, command);
    }
  }

  /** Appends the commands that wait for {@link ClusterClock#confirmTime}, if it succeeds now. */
  void appendHeldCommands() {
    while (clock.confirmTime() && !heldCommands.isEmpty()) {
      Map.Entry<Long, Command> held = heldCommands.pollFirstEntry();
      log.append(encodeEntry(held.getKey(), held.getValue()), () -> fail(held.getKey()));
    }
  }

  private byte[] encodeEntry(long sequence, Command command) {
    return new LogEntry(proposerId, sequence, clock.getTimeMicros(), command).encode();
  }

  void onApplied(LogEntry entry, RegistryState.Outcome outcome) {
    if (entry.proposerId() != proposerId) {
      return;
    }
    appliedSequence = Math.max(appliedSequence, entry.sequence());
    Submission submission = submissions.remove(entry.sequence());
    if (submission == null) {
      return;
    }
    submission.timeout.cancel();
    GenlockException failure = outcome.failure();
    if (failure == null) {
      submission.onApplied.accept(outcome.result());
    } else {
      submission.onFailure.accept(failure);
    }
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
    heldCommands.remove(sequence);
    Submission submission = submissions.remove(sequence);
    if (submission != null) {
      submission.timeout.cancel();
      submission.onFailure.accept(
          new GenlockException(
              ErrorCode.UNAVAILABLE,
              "the registry could not confirm the commit; the outcome is unknown"));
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
        new Command.Barrier(),
        _ -> {
          scheduleBarrier();
          waiters.forEach(waiter -> waiter.onPassed.run());
        },
        failure -> {
          scheduleBarrier();
          waiters.forEach(waiter -> waiter.onFailure.accept(failure));
        });
  }
}
