package dev.genlock.store.materialization.write;

/**
 * Limits the share of a node's shard loop that computes one kind of background rows. Applying them
 * takes each replica about half as long again, and is limited through this share.
 *
 * <p>Credit accumulates while entries commit, so the rate does not depend on the commit latency.
 * The share starts low and grows while backfills continue: a small backfill then barely disturbs
 * reads, and a large one still ends soon. Time in which the loop waited for a CPU is charged too,
 * so backfills slow down on a busy machine. See journal/rollout-cost.md.
 */
public final class BackfillPacer {
  /** Applying the rows of three replicas takes as long again. More would delay the writes. */
  private static final double BACKFILL_IDLE_SHARE = 0.4;

  private static final long RAMP_NANOS = 10_000_000_000L;

  /** Longer than the stall of a failover, which must not restart the ramp. */
  private static final long RESET_NANOS = 3_000_000_000L;

  /** Enough for the entries that follow a commit which waited for a slow disk sync. */
  private static final long MAX_CREDIT_NANOS = 16_000_000;

  /** The time of a page may include a pause of the process. */
  private static final long MAX_CHARGE_NANOS = 4_000_000;

  private static final long MAX_WORKER_CHARGE_NANOS = 25_000_000;

  private final double initialShare;
  private final double maxShare;
  private final double maxIdleShare;
  private double idleShare;
  private long rampStartNanos;
  private long refillNanos;
  private long creditNanos;

  /** Creates a pacer for backfills or sweeps, for which nobody is waiting with bad data. */
  BackfillPacer(long nowNanos) {
    this(nowNanos, 1 / 32.0, 1 / 5.0, BACKFILL_IDLE_SHARE);
  }

  BackfillPacer(long nowNanos, double initialShare, double maxShare, double maxIdleShare) {
    this.maxIdleShare = maxIdleShare;
    this.initialShare = initialShare;
    this.maxShare = maxShare;
    rampStartNanos = nowNanos;
    refillNanos = nowNanos;
  }

  /** Raises the share while the node has processors that reads do not need. */
  public void setSpareCpu(double spareCpu) {
    idleShare = spareCpu * maxIdleShare;
  }

  /** Returns whether a page may be computed now. If one is, call {@link #endPage} after it. */
  public boolean tryBeginPage(long nowNanos) {
    if (nowNanos - refillNanos > RESET_NANOS) {
      rampStartNanos = nowNanos;
      creditNanos = 0;
    } else {
      double rampFraction = Math.min(1, (double) (nowNanos - rampStartNanos) / RAMP_NANOS);
      double share = Math.max(idleShare, initialShare + rampFraction * (maxShare - initialShare));
      creditNanos =
          Math.min(MAX_CREDIT_NANOS, creditNanos + (long) (share * (nowNanos - refillNanos)));
    }
    refillNanos = nowNanos;
    return creditNanos >= 0;
  }

  /** Charges the time that a worker thread took for earlier pages. */
  void charge(long workerNanos) {
    creditNanos -= Math.min(MAX_WORKER_CHARGE_NANOS, workerNanos);
  }

  public void endPage(long nowNanos) {
    creditNanos -= Math.min(MAX_CHARGE_NANOS, nowNanos - refillNanos);
  }
}
