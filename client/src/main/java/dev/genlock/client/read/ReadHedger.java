package dev.genlock.client.read;

import dev.genlock.client.connection.NodeLink;

/** Repeats late attempts at other readers, as far as {@link HedgePolicy} pays for it. Loop only. */
final class ReadHedger {
  private static final long MIN_FORCED_HEDGE_NANOS = 50_000_000L;

  private final HedgePolicy hedgePolicy;
  private final ReadAdmission admission;
  private final ReaderSelector selector;
  private final long timeoutNanos;

  ReadHedger(
      HedgePolicy hedgePolicy,
      ReadAdmission admission,
      ReaderSelector selector,
      long timeoutNanos) {
    this.hedgePolicy = hedgePolicy;
    this.admission = admission;
    this.selector = selector;
    this.timeoutNanos = timeoutNanos;
  }

  /**
   * Returns whether it sent any {@code missing} key of an attempt older than {@code delayNanos}.
   */
  boolean tryHedge(ReadAttempt attempt, KeyLookup[] missing, long delayNanos, long nowNanos) {
    ReadCall call = attempt.call;
    NodeLink link = attempt.link;
    long ageNanos = nowNanos - attempt.sentNanos;
    if (link.getLastReceivedNanos() - attempt.sentNanos <= 0) {
      link.markSilent(nowNanos);
    }
    boolean mayPay = hedgePolicy.hasToken() && !admission.isCongested(nowNanos);
    // One token pays for all the reads that a silent node holds: it is sent no more.
    if (link.isSuspect() && !link.hedgesPrepaid && mayPay) {
      hedgePolicy.spendToken();
      link.hedgesPrepaid = true;
    }
    // A very late attempt may be repeated even at a reader that the call has tried.
    // In an overload, however, every node is that late.
    long minForcedNanos =
        admission.isShedding(nowNanos) ? timeoutNanos / 4 : MIN_FORCED_HEDGE_NANOS;
    boolean forced = ageNanos >> call.forcedHedgeCount >= Math.max(minForcedNanos, 4 * delayNanos);
    boolean free = link.hedgesPrepaid || (forced && link.isSuspect());
    if (!free && !mayPay) {
      return false;
    }
    call.markTried(link);
    if (selector.assign(call, missing, forced ? NodeLink.TRIED : NodeLink.BACKING_OFF, nowNanos)
        == 0) {
      return false;
    }
    call.forcedHedgeCount = Math.min(Integer.SIZE, call.forcedHedgeCount + (forced ? 1 : 0));
    if (!free) {
      hedgePolicy.spendToken();
    }
    return true;
  }
}
