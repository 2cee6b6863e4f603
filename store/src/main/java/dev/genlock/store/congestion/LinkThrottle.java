package dev.genlock.store.congestion;

import static dev.genlock.store.congestion.DelayProbe.LOW_DELAY_NANOS;
import static dev.genlock.store.congestion.DelayProbe.NO_SAMPLE;
import static dev.genlock.store.congestion.DelayProbe.THRESHOLD_NANOS;

/**
 * The function from one interval's measurements to the next limits of a node's link. During
 * congestion it reduces the traffic that exceeds its share: a third for replication, and the rest
 * for read replies. Either may use what the other leaves. See journal/overload.md.
 */
final class LinkThrottle {
  static final long NO_REPLY_LIMIT = Long.MAX_VALUE;

  /** Fewer replies than this, 1 Mbit/s, cannot be the cause of a delay. */
  private static final int MIN_REPLY_BYTES_PER_SECOND = 125_000;

  private static final double MIN_ENTRY_FRACTION = 1 / 128.0;

  /** Entries grow beyond this only while they fill it, so a load's start floods no slow link. */
  private static final double INITIAL_ENTRY_FRACTION = 1 / 16.0;

  static final double MAX_COPY_BYTES_PER_SECOND = 1e11;
  private static final double MIN_COPY_BYTES_PER_SECOND = 125_000;

  private static final double REPLICATION_SHARE = 1 / 3.0;

  /** After this long without a reply, nothing is known about the link, and entries may grow. */
  private static final long SAMPLE_TIMEOUT_NANOS = 2_000_000_000L;

  /**
   * Outlasts the back-off of the clients, which would otherwise all return to an unlimited node.
   */
  private static final long REPLY_LIMIT_NANOS = 5_000_000_000L;

  private static final double BURST_FACTOR = 3;
  private static final long EXTRAPOLATION_NANOS = 500_000_000L;
  private static final double REPLY_REDUCTION_FACTOR = 0.8;
  private static final double MAX_UNUSED_REPLY_FACTOR = 1.2;
  private static final double MAX_REDUCTION_FACTOR = 0.9;
  private static final double MIN_REDUCTION_FACTOR = 0.25;
  private static final double BUSY_GROWTH_FACTOR = 1.04;
  private static final double IDLE_REPLY_GROWTH_FACTOR = 1.12;
  private static final double IDLE_ENTRY_GROWTH_FACTOR = 2;
  private static final long SLOW_GROWTH_NANOS = 2_000_000_000L;
  private static final long IDLE_DELAY_NANOS = THRESHOLD_NANOS / 4;

  /**
   * The measurements of one interval.
   *
   * @param sampleAgeNanos the time since the last interval that had a round trip
   * @param isGrantLate whether the registry's answers are late too
   * @param hasFilledEntry whether an entry has used half of the limit since that last changed
   */
  record Sample(
      long nowNanos,
      DelayProbe.Delays delays,
      long sampleAgeNanos,
      boolean isGrantLate,
      double replyBytesPerSecond,
      double replicationBytesPerSecond,
      boolean hasFilledEntry) {
    boolean isReplicationAboveShare() {
      return replicationBytesPerSecond
          > REPLICATION_SHARE * (replicationBytesPerSecond + replyBytesPerSecond);
    }
  }

  /** The size of log entries or the rate of copies, as a fraction of the largest. */
  record EntryLimit(double fraction, long reductionNanos) {
    static EntryLimit createInitial(long nowNanos) {
      return new EntryLimit(INITIAL_ENTRY_FRACTION, nowNanos - 2 * SLOW_GROWTH_NANOS);
    }
  }

  /**
   * The rate of read replies.
   *
   * @param delayNanos the last common delay
   * @param previousBytesPerSecond the replies at the time that the newest round trips began
   * @param uncongestedBytesPerSecond the last rate that caused no congestion
   */
  record ReplyLimit(
      long bytesPerSecond,
      long reductionNanos,
      long delayNanos,
      double previousBytesPerSecond,
      double uncongestedBytesPerSecond) {
    static ReplyLimit createInitial(long nowNanos) {
      return new ReplyLimit(NO_REPLY_LIMIT, nowNanos, 0, 0, 0);
    }
  }

  private LinkThrottle() {}

  static EntryLimit computeEntryLimit(EntryLimit limit, Sample sample) {
    EntryLimit next =
        adjustLimit(
            limit,
            sample,
            THRESHOLD_NANOS,
            sample.hasFilledEntry || limit.fraction < INITIAL_ENTRY_FRACTION);
    return new EntryLimit(Math.clamp(next.fraction, MIN_ENTRY_FRACTION, 1), next.reductionNanos);
  }

  /**
   * Each copy starts slowly. Copies may take half of the replication, so that they catch up with
   * any load. They aim at half the delay of entries, at which their node would report itself as
   * slow.
   */
  static EntryLimit computeCopyLimit(
      EntryLimit limit, Sample sample, boolean wasFilled, long idleNanos) {
    // Unlike a window, a rate goes on filling a queue that delays its samples.
    EntryLimit next =
        sample.delays.unansweredNanos() > THRESHOLD_NANOS
            ? new EntryLimit(MIN_REDUCTION_FACTOR * limit.fraction, sample.nowNanos)
            : adjustLimit(limit, sample, LOW_DELAY_NANOS, wasFilled);
    double bytesPerSecond =
        idleNanos > SAMPLE_TIMEOUT_NANOS ? 0 : next.fraction * MAX_COPY_BYTES_PER_SECOND;
    double minBytesPerSecond =
        Math.max(MIN_COPY_BYTES_PER_SECOND, sample.replicationBytesPerSecond / 2);
    return new EntryLimit(
        Math.min(1, Math.max(minBytesPerSecond, bytesPerSecond) / MAX_COPY_BYTES_PER_SECOND),
        next.reductionNanos);
  }

  private static EntryLimit adjustLimit(
      EntryLimit limit, Sample sample, long targetNanos, boolean mayGrow) {
    if (sample.delays.entryNanos() == NO_SAMPLE && sample.sampleAgeNanos <= SAMPLE_TIMEOUT_NANOS) {
      return limit;
    }
    long delayNanos = Math.max(0, sample.delays.entryNanos());
    long sinceReductionNanos = sample.nowNanos - limit.reductionNanos;
    if (delayNanos > targetNanos && sample.isReplicationAboveShare()) {
      double factor =
          Math.max(
              MIN_REDUCTION_FACTOR,
              MAX_REDUCTION_FACTOR * Math.sqrt((double) targetNanos / delayNanos));
      // The last reduction shows only in round trips that began after it.
      return sinceReductionNanos > delayNanos
          ? new EntryLimit(factor * limit.fraction, sample.nowNanos)
          : limit;
    }
    if (!mayGrow) {
      return limit;
    }
    // Soon after a reduction, a short delay is only a gap between two entries.
    boolean isIdle = delayNanos < IDLE_DELAY_NANOS && sinceReductionNanos > SLOW_GROWTH_NANOS;
    double factor = isIdle ? IDLE_ENTRY_GROWTH_FACTOR : BUSY_GROWTH_FACTOR;
    return new EntryLimit(factor * limit.fraction, limit.reductionNanos);
  }

  static ReplyLimit computeReplyLimit(ReplyLimit limit, Sample sample) {
    long delayNanos = sample.delays.commonNanos();
    if (delayNanos == NO_SAMPLE
        && limit.delayNanos > LOW_DELAY_NANOS
        && sample.sampleAgeNanos < EXTRAPOLATION_NANOS) {
      // A growing queue also delays the samples that would show its growth.
      delayNanos = Math.max(0, sample.delays.unansweredNanos());
    }
    long bytesPerSecond = limit.bytesPerSecond;
    long reductionNanos = limit.reductionNanos;
    double usedBytesPerSecond = sample.replyBytesPerSecond;
    if (isBurst(limit, sample)) {
      bytesPerSecond = reduceRate(bytesPerSecond, 1, limit.uncongestedBytesPerSecond);
      reductionNanos = sample.nowNanos;
    } else if (delayNanos != NO_SAMPLE
        && (delayNanos <= LOW_DELAY_NANOS || sample.isReplicationAboveShare())) {
      if (bytesPerSecond < MAX_UNUSED_REPLY_FACTOR * usedBytesPerSecond) {
        double factor =
            delayNanos < IDLE_DELAY_NANOS ? IDLE_REPLY_GROWTH_FACTOR : BUSY_GROWTH_FACTOR;
        bytesPerSecond = (long) (factor * bytesPerSecond);
      }
    } else if (limit.delayNanos > LOW_DELAY_NANOS
        && delayNanos > Math.max(THRESHOLD_NANOS, limit.delayNanos - IDLE_DELAY_NANOS)) {
      // A single late sample may be a pause, and a shrinking queue needs no further reduction.
      bytesPerSecond = reduceRate(bytesPerSecond, REPLY_REDUCTION_FACTOR, usedBytesPerSecond);
      reductionNanos = sample.nowNanos;
    }
    // An extrapolated delay is only a lower bound, and a raised one may be the start of a surge.
    long measuredNanos = sample.delays.commonNanos();
    boolean isUncongested = measuredNanos != NO_SAMPLE && measuredNanos <= LOW_DELAY_NANOS;
    return new ReplyLimit(
        sample.nowNanos - reductionNanos > REPLY_LIMIT_NANOS ? NO_REPLY_LIMIT : bytesPerSecond,
        reductionNanos,
        delayNanos == NO_SAMPLE ? limit.delayNanos : delayNanos,
        usedBytesPerSecond,
        isUncongested ? limit.previousBytesPerSecond : limit.uncongestedBytesPerSecond);
  }

  /** A surge can fill the queues so fast that reductions in steps come too late. */
  private static boolean isBurst(ReplyLimit limit, Sample sample) {
    return sample.replyBytesPerSecond
            > BURST_FACTOR * Math.max(limit.uncongestedBytesPerSecond, MIN_REPLY_BYTES_PER_SECOND)
        && sample.delays.unansweredNanos() > LOW_DELAY_NANOS
        && sample.isGrantLate;
  }

  private static long reduceRate(long limit, double factor, double usedBytesPerSecond) {
    return Math.max(
        MIN_REPLY_BYTES_PER_SECOND, (long) (factor * Math.min((double) limit, usedBytesPerSecond)));
  }
}
