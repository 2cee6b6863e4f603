package dev.genlock.store.replication;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.ReferenceInterval;
import dev.genlock.store.replication.PeerMessage.Schedule;
import dev.genlock.store.state.PendingKeys;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows about when its unapplied entries become visible.
 *
 * <p>No replica applies a scheduled entry before the reference clock shows its time, except
 * together with a later entry. That needs every reader's acknowledgement. So while the scheduled
 * entry is a reader's last one and its time has certainly not come, the entry is <em>hidden</em>:
 * no read has returned its rows, and the stored rows are current. The promises of the commit
 * witnesses hide the log in the same way; see {@link CommitWitnessPoll}.
 *
 * <p>Once the entry is decided and its time has certainly come, the replica applies it. The
 * decision outlives the term.
 */
final class EntryVisibility {
  /** A read waits for an entry that is due within this time, and asks nobody. */
  private static final long MAX_HOLD_NANOS = 10_000_000;

  private final ReplicaContext context;
  private final ShardLog log;
  private final LongConsumer onDue;
  private @Nullable Schedule schedule;
  private @Nullable ReferenceInterval reference;
  private EventLoop.@Nullable Timer timer;
  private long dueNanos;
  private @Nullable Promise promise;

  /** The log that ends with {@code (term, index)} is hidden before {@code endNanos}. */
  private record Promise(long term, long index, long endNanos) {}

  /** {@code onDue} must apply the log up to the index that it receives. */
  EntryVisibility(ReplicaContext context, ShardLog log, LongConsumer onDue) {
    this.context = context;
    this.log = log;
    this.onDue = onDue;
  }

  /** Returns the schedule of an entry that is not applied yet. */
  @Nullable Schedule findSchedule() {
    return schedule != null && schedule.index() > log.getCommitIndex() ? schedule : null;
  }

  /** Returns the schedule of a decided entry that is not applied yet. */
  @Nullable Schedule findDecision() {
    Schedule current = findSchedule();
    return current != null && current.isDecided() ? current : null;
  }

  /** Keeps {@code next} if it concerns the next entry to apply, and returns whether it does. */
  boolean updateSchedule(Schedule next) {
    if (!isNextEntry(next)) {
      return false;
    }
    Schedule current = findSchedule();
    if (current == null
        || current.term() != next.term()
        || current.index() != next.index()
        || (!current.isDecided()
            && (next.isDecided() || next.visibleAt().isAfter(current.visibleAt())))) {
      recordLateness();
      schedule = next;
      ReferenceInterval tracked =
          context.session.getReferenceClocks().trackReference(next.visibleAt().referenceId());
      // The node forgets an unused interval, but its reference may never answer again.
      if (tracked.isKnown()
          || reference == null
          || reference.getReferenceId() != tracked.getReferenceId()) {
        reference = tracked;
      }
      restartTimer();
    }
    return true;
  }

  /** Returns whether {@code updated} is the interval of the schedule's reference. */
  boolean handleSample(ReferenceInterval updated) {
    Schedule current = findSchedule();
    if (current == null || current.visibleAt().referenceId() != updated.getReferenceId()) {
      return false;
    }
    reference = updated;
    restartTimer();
    return true;
  }

  /** Hides the present log before {@code endNanos} on the lease clock. */
  void recordPromise(long endNanos) {
    promise = new Promise(log.getLastTerm(), log.getLastIndex(), endNanos);
  }

  /** Returns whether no replica has applied more than this one, as long as it is a reader. */
  boolean isHidden() {
    Long endNanos = findHiddenEndNanos();
    return endNanos != null && context.loop.getLeaseNanoTime() - endNanos < 0;
  }

  boolean isBeforeScheduledTime() {
    Long endNanos = findScheduledEndNanos();
    return endNanos != null && context.loop.getLeaseNanoTime() - endNanos < 0;
  }

  /** Returns whether the timer applies the whole log sooner than a query could. */
  boolean isApplyImminent() {
    return isAppliedWithinHold(context.loop.getNanoTime());
  }

  /** Returns whether {@link #isApplyImminent} holds from the end of the hiding on. */
  boolean isAppliedAfterHiding() {
    Long endNanos = findScheduledEndNanos();
    return endNanos != null && isAppliedWithinHold(endNanos - context.loop.getSuspendedNanos());
  }

  private boolean isAppliedWithinHold(long startNanos) {
    Schedule decision = findDecision();
    return decision != null
        && decision.index() == log.getLastIndex()
        && timer != null
        && dueNanos - startNanos < MAX_HOLD_NANOS;
  }

  /** Returns the log's {@code keys} with this knowledge. */
  PendingKeys describeKeys(PendingKeys keys) {
    Long endNanos = findHiddenEndNanos();
    boolean holdsReads = findDecision() != null || findPromise() != null;
    return endNanos == null ? keys : keys.hideUntil(context.loop, endNanos, holdsReads);
  }

  void close() {
    schedule = null;
    restartTimer();
  }

  private void recordLateness() {
    Long endNanos = findScheduledEndNanos();
    long lateNanos = endNanos == null ? 0 : context.loop.getLeaseNanoTime() - endNanos;
    if (lateNanos > 0) {
      context.metrics.lateSchedules.increment();
      context.metrics.lateScheduleSeconds.increment(lateNanos / 1e9);
    }
  }

  private @Nullable Long findHiddenEndNanos() {
    Promise current = findPromise();
    Long endNanos = findScheduledEndNanos();
    return current != null && (endNanos == null || current.endNanos - endNanos > 0)
        ? Long.valueOf(current.endNanos)
        : endNanos;
  }

  private @Nullable Long findScheduledEndNanos() {
    Schedule current = findSchedule();
    if (current == null
        || !isLastEntry(current.term(), current.index())
        || reference == null
        || !reference.isBounded()) {
      return null;
    }
    return reference.getEarliestArrivalNanos(current.visibleAt().nanos());
  }

  private @Nullable Promise findPromise() {
    return promise != null && isLastEntry(promise.term, promise.index) ? promise : null;
  }

  private boolean isLastEntry(long term, long index) {
    return index == log.getLastIndex() && term == log.getLastTerm();
  }

  private boolean isNextEntry(Schedule candidate) {
    return candidate.index() == log.getCommitIndex() + 1
        && log.contains(candidate.index(), candidate.term());
  }

  private void restartTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    Schedule decision = findDecision();
    if (decision != null && reference != null && reference.isKnown()) {
      dueNanos = reference.getLatestArrivalNanos(decision.visibleAt().nanos());
      timer =
          context.loop.schedule(
              Math.max(0, dueNanos - context.loop.getNanoTime()), () -> handleTimer(decision));
    }
  }

  private void handleTimer(Schedule decision) {
    timer = null;
    if (context.loop.getNanoTime() - dueNanos < 0) {
      restartTimer();
    } else if (isNextEntry(decision)) {
      onDue.accept(decision.index());
    }
  }
}
