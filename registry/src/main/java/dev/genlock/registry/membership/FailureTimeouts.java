package dev.genlock.registry.membership;

import dev.genlock.core.image.LeaseTimes;
import dev.genlock.protocol.control.NodeMessage;
import java.util.concurrent.TimeUnit;

/**
 * Every duration after which the registry gives up on a store node. None affects safety. The
 * components depend on the cluster's condition; the constants do not.
 *
 * @param silenceNanos without a heartbeat
 * @param firstContactNanos without any heartbeat to this leader
 * @param reconnectNanos after the node's connection closed
 * @param groupingNanos for which a failure waits for others that may have the same cause
 * @param localStallNanos of stall reports that a few nodes or one zone explain
 * @param clusterWideStallNanos of other stall reports
 */
record FailureTimeouts(
    long silenceNanos,
    long firstContactNanos,
    long reconnectNanos,
    long groupingNanos,
    long localStallNanos,
    long clusterWideStallNanos) {

  /** Below every timeout, so that nodes that fail together have all missed one heartbeat. */
  static final long ONE_HEARTBEAT_NANOS = LeaseTimes.RENEWAL_INTERVAL_NANOS + toNanos(100);

  /** After this long a node is neither trusted nor failed. */
  static final long TWO_HEARTBEATS_NANOS = 2 * LeaseTimes.RENEWAL_INTERVAL_NANOS;

  /** The time in which a node finds a new leader. */
  static final long LEADER_DISCOVERY_NANOS = toNanos(2_000);

  static final long STALL_REPORT_LIFETIME_NANOS = toNanos(750);

  /** Longer than one heartbeat interval, so that every affected primary has reported. */
  static final long STALL_COLLECTION_NANOS = toNanos(300);

  /** Of stall reports about a node that some shard cannot commit without. */
  static final long QUORUM_MEMBER_STALL_NANOS = toNanos(5_000);

  /** Of widespread stall reports, if exactly one node has lost most of its links. */
  static final long CUT_OFF_STALL_NANOS = toNanos(5_000);

  /** Outlasts the gaps between the reports of a node that loses packets. */
  static final long SLOW_REPORT_LIFETIME_NANOS = toNanos(1_500);

  /** Of a node's reports that it is slow. One episode of a second is reported for two more. */
  static final long SLOWNESS_NANOS = toNanos(2_500);

  /** Of such reports after the node has joined its last shard. They describe the last 3 s. */
  static final long SLOWNESS_AFTER_JOIN_NANOS = toNanos(4_000);

  /** Of such reports from a node that does not finish joining. */
  static final long SLOWNESS_WHILE_JOINING_NANOS = toNanos(30_000);

  static final Backoff STALL_BACKOFF = new Backoff(toNanos(2_000), toNanos(64_000));

  /** Longer, because a node that returns while it is slow delays all writes for seconds. */
  static final Backoff SLOWNESS_BACKOFF = new Backoff(toNanos(10_000), toNanos(320_000));

  /** The time after an exclusion has ended in which another counts as its repetition. */
  static final long BACKOFF_RESET_NANOS = toNanos(120_000);

  /** For how long a node that returned counts in {@link ClusterCondition#recentReturnCount}. */
  static final long RETURN_HISTORY_NANOS = toNanos(60_000);

  /** For how long a delay that ended by itself is evidence of a shared cause. */
  static final long DELAY_HISTORY_NANOS = toNanos(10_000);

  private static final long SILENCE_NANOS = toNanos(1_000);
  private static final int TOLERATED_RECOVERY_COUNT = 3;
  private static final long CONGESTED_DELAY_MICROS = 100_000;

  /** The first exclusion of a node lasts {@code minNanos}. */
  record Backoff(long minNanos, long maxNanos) {
    /**
     * Returns the timeout that follows {@code previousNanos}, up to {@code maxNanos}. It grows
     * faster with {@code nodeCount}, because a large cluster depends less on one node, and that
     * node's stalls delay more shards.
     */
    long computeNextNanos(long previousNanos, int nodeCount) {
      return Math.min(maxNanos, previousNanos * Math.max(2, nodeCount / 4));
    }
  }

  /**
   * What makes a shared cause more likely than the failure of one node.
   *
   * @param isCongested see {@link CongestionMonitor}
   * @param isCorrelatedFailure whether more than a third of the nodes have missed two heartbeats
   * @param recentReturnCount the nodes that were marked failed and proved to be only slow
   * @param recentExclusionCount the nodes whose exclusion has not ended the stalls
   */
  record ClusterCondition(
      boolean isCongested,
      boolean isCorrelatedFailure,
      int recentReturnCount,
      int recentExclusionCount) {}

  static FailureTimeouts compute(ClusterCondition condition) {
    long maxExtraNanos = LeaseTimes.LEASE_NANOS - SILENCE_NANOS;
    long extraNanos =
        condition.isCongested
            ? maxExtraNanos
            : Math.clamp(
                (condition.recentReturnCount - TOLERATED_RECOVERY_COUNT) * toNanos(500),
                0,
                maxExtraNanos);
    long clusterWideStallNanos =
        toNanos(10_000) * (condition.isCongested ? 2 + condition.recentExclusionCount : 1);
    if (condition.isCorrelatedFailure) {
      long leaseNanos = LeaseTimes.LEASE_NANOS;
      return new FailureTimeouts(
          leaseNanos, leaseNanos, leaseNanos, leaseNanos, extraNanos, clusterWideStallNanos);
    }
    return new FailureTimeouts(
        SILENCE_NANOS + extraNanos,
        LEADER_DISCOVERY_NANOS + extraNanos,
        toNanos(400),
        toNanos(300),
        extraNanos,
        clusterWideStallNanos);
  }

  /**
   * Returns for how long a stall is ignored, so that the reporter's throttling can end it first. A
   * node that answers probes late gets longer than one that may be cut off.
   */
  static long computeGraceNanos(NodeMessage.Stall stall) {
    if (stall.peerDelayMicros() > CONGESTED_DELAY_MICROS) {
      return toNanos(6_000);
    }
    return stall.maxDelayMicros() > CONGESTED_DELAY_MICROS ? toNanos(2_000) : 0;
  }

  private static long toNanos(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
