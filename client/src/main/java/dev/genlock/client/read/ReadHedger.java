package dev.genlock.client.read;

import dev.genlock.client.connection.EarliestTimer;
import dev.genlock.client.connection.LinkHealth;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.overload.LoadState;
import dev.genlock.client.overload.OverloadController;
import dev.genlock.client.overload.RetryReason;
import dev.genlock.protocol.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Watches the attempts in flight with one timer. It repeats late ones at other readers, as far as
 * the {@link OverloadController} permits, and fails their calls at the deadline. Loop only.
 */
final class ReadHedger {
  private static final long MIN_OVERDUE_NANOS = 50_000_000L;
  private static final long SCAN_INTERVAL_NANOS_PER_ATTEMPT = 2_000L;

  private final EventLoop loop;
  private final long timeoutNanos;
  private final OverloadController overload;
  private final ReadAttemptTable attempts;
  private final ReaderSelector selector;
  private final ReadBatcher batcher;
  private final ReadCompleter completer;
  private final EarliestTimer timer;
  private final LostHedges lostHedges = new LostHedges();

  long hedgeCount;

  /** The attempt that was last in flight at its call's deadline. */
  private @Nullable ReadAttempt expiredAttempt;

  ReadHedger(
      EventLoop loop,
      long timeoutNanos,
      OverloadController overload,
      ReadAttemptTable attempts,
      ReaderSelector selector,
      ReadBatcher batcher,
      ReadCompleter completer) {
    this.loop = loop;
    this.timeoutNanos = timeoutNanos;
    this.overload = overload;
    this.attempts = attempts;
    this.selector = selector;
    this.batcher = batcher;
    this.completer = completer;
    timer = new EarliestTimer(loop, this::checkDueAttempts);
  }

  /** Records that a call has used the reply to {@code attempt}. */
  void recordUsedReply(ReadAttempt attempt) {
    if (attempt.lateLink != null && attempt.lateLink != attempt.link) {
      lostHedges.recordLoss(attempt.lateLink);
      overload.recordWonHedge();
    }
  }

  void watchAttempt(ReadAttempt attempt) {
    lostHedges.recordFrame();
    scheduleCheck(
        attempt, overload.getHedgeDelayNanos(attempt.call.rowOffsets.length), attempt.sentNanos);
  }

  /** Spares a quiet client the timer's wake-up, which costs as much as that of the reply. */
  void stopIfIdle() {
    if (attempts.size() == 0) {
      timer.cancel();
      attempts.shrinkIfSparse();
    }
  }

  /** Returns an attempt that has timed out and was not sent before {@code requestId}, or null. */
  @Nullable ReadAttempt findExpiredAttempt(int requestId) {
    ReadAttempt attempt = expiredAttempt;
    if (attempt != null && attempt.requestId - requestId < 0) {
      // Request ids wrap around, so an old attempt must not be kept.
      expiredAttempt = attempt.requestId - requestId < -(1 << 30) ? null : attempt;
      return null;
    }
    return attempt;
  }

  private void scheduleCheck(ReadAttempt attempt, long delayNanos, long nowNanos) {
    attempt.checkAtNanos = nowNanos + Math.min(delayNanos, attempt.call.deadlineNanos - nowNanos);
    timer.requestFiring(attempt.checkAtNanos);
  }

  private void checkDueAttempts(long dueNanos) {
    attempts.shrinkIfSparse();
    if (attempts.size() == 0) {
      return;
    }
    // Attempts that fell due while the timer was late wait for the next firing. The loop reads
    // its sockets first, so a pause of this process does not look like silent nodes.
    long nowNanos = loop.getNanoTime();
    long nextNanos = nowNanos + timeoutNanos;
    for (ReadAttempt attempt : attempts.listMatching(unused -> true)) {
      if (dueNanos - attempt.checkAtNanos >= 0) {
        checkAttempt(attempt, nowNanos);
      } else if (attempt.checkAtNanos - nextNanos < 0) {
        nextNanos = attempt.checkAtNanos;
      }
    }
    // The scan costs time per attempt, so a congested client must not repeat it at once.
    long earliestNanos = nowNanos + attempts.size() * SCAN_INTERVAL_NANOS_PER_ATTEMPT;
    timer.requestFiring(nextNanos - earliestNanos < 0 ? earliestNanos : nextNanos);
  }

  private void checkAttempt(ReadAttempt attempt, long nowNanos) {
    ReadCall call = attempt.call;
    if (nowNanos - call.deadlineNanos >= 0) {
      expiredAttempt = attempt;
      completer.failAtDeadline(call);
    }
    if (!attempt.isCurrent()) {
      attempts.remove(attempt.requestId, attempt.link);
      return;
    }
    long ageNanos = nowNanos - attempt.sentNanos;
    long delayNanos = overload.getHedgeDelayNanos(call.rowOffsets.length);
    scheduleCheck(attempt, ageNanos < delayNanos ? delayNanos - ageNanos : ageNanos / 2, nowNanos);
    if (ageNanos >= delayNanos && tryHedge(attempt, delayNanos, nowNanos)) {
      hedgeCount++;
      overload.recordHedge();
      batcher.flush();
    }
  }

  /** Returns whether it sent any key of an attempt that is older than {@code delayNanos}. */
  private boolean tryHedge(ReadAttempt attempt, long delayNanos, long nowNanos) {
    ReadCall call = attempt.call;
    NodeLink link = attempt.link;
    KeyLookup[] missing = ReadCall.findMissing(attempt.lookups, attempt);
    if (missing.length == 0) {
      return false;
    }
    if (checkSilence(attempt, nowNanos)) {
      link.health.markSuspect(nowNanos);
    }
    // In an overload every node is late.
    long minOverdueNanos =
        overload.getState(nowNanos) == LoadState.SHEDDING ? timeoutNanos / 4 : MIN_OVERDUE_NANOS;
    boolean isOverdue =
        (nowNanos - attempt.sentNanos) >> call.overdueHedgeCount
            >= Math.max(minOverdueNanos, 4 * delayNanos);
    RetryReason reason = RetryReason.LATE_REPLY;
    if (link.health.isSuspect()) {
      reason = isOverdue ? RetryReason.OVERDUE_NODE : RetryReason.SILENT_NODE;
    }
    if (reason == RetryReason.OVERDUE_NODE) {
      link.health.markDown(nowNanos);
    }
    call.markTried(link);
    // An overdue attempt may be repeated even at a reader that the call has tried.
    LinkHealth worstHealth = isOverdue ? LinkHealth.TRIED : LinkHealth.BACKING_OFF;
    if (!selector.canAssignAnyKey(call, missing, worstHealth, nowNanos)
        || !overload.tryAcquireRetry(reason, link, nowNanos)) {
      return false;
    }
    selector.assignKeys(call, missing, worstHealth, nowNanos);
    for (KeyLookup lookup : missing) {
      if (lookup.attempt != null && lookup.attempt != attempt) {
        lookup.attempt.lateLink = link;
      }
    }
    call.overdueHedgeCount = Math.min(Integer.SIZE, call.overdueHedgeCount + (isOverdue ? 1 : 0));
    return true;
  }

  /**
   * Returns whether the node of a late attempt has sent nothing since. The voter of a delayed shard
   * withholds a new row until it is visible, so it is pinged, and that reply must be overdue.
   */
  private static boolean checkSilence(ReadAttempt attempt, long nowNanos) {
    long receivedNanos = attempt.link.getLastReceivedNanos();
    if (!attempt.isAtFallbackReader()) {
      return receivedNanos - attempt.sentNanos <= 0;
    }
    Long pingedNanos = attempt.pingedNanos;
    if (pingedNanos != null && receivedNanos - pingedNanos <= 0) {
      return nowNanos - pingedNanos >= MIN_OVERDUE_NANOS;
    }
    attempt.pingedNanos = nowNanos;
    attempt.link.sendPing(nowNanos);
    return false;
  }
}
