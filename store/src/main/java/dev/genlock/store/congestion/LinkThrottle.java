package dev.genlock.store.congestion;

import static dev.genlock.store.congestion.DelayProbe.HARMLESS_DELAY_NANOS;
import static dev.genlock.store.congestion.DelayProbe.INTERVAL_NANOS;
import static dev.genlock.store.congestion.DelayProbe.NO_SAMPLE;
import static dev.genlock.store.congestion.DelayProbe.THRESHOLD_NANOS;

import dev.genlock.core.image.LeaseTimes;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.replication.PeerLinks;
import dev.genlock.store.state.BatchLimits;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adapts what a node sends to the capacity of its link, so that leases and commits, which share the
 * link's queues, stay timely. While {@link DelayProbe} reports congestion, it reduces the traffic
 * that exceeds its share: a third for replication, and the rest for read replies. Either may use
 * what the other leaves.
 */
public final class LinkThrottle {
  private static final Logger LOG = LoggerFactory.getLogger(LinkThrottle.class);
  private static final long WARNING_GAP_NANOS = 10_000_000_000L;
  private static final double REPLICATION_SHARE = 1 / 3.0;

  /** The weight of the last interval in the mean rates. */
  private static final double RATE_WEIGHT = 0.25;

  /** Above the rate of the probes themselves, so that an idle node sends none. */
  private static final double MIN_PROBED_BYTES_PER_SECOND = 20_000;

  /** After this long without a reply, nothing is known about the link, and entries may grow. */
  private static final long SAMPLE_TIMEOUT_NANOS = 2_000_000_000L;

  /**
   * Outlasts the back-off of the clients, which would otherwise all return to an unlimited node.
   */
  private static final long REPLY_LIMIT_NANOS = 5_000_000_000L;

  /** The age of the reader lease at which the next grant is late. */
  private static final long LATE_GRANT_NANOS = LeaseTimes.RENEWAL_INTERVAL_NANOS + 50_000_000L;

  private static final double SURGE_FACTOR = 3;
  private static final long EXTRAPOLATION_NANOS = 500_000_000L;
  private static final double REPLY_REDUCTION_FACTOR = 0.8;
  private static final double MAX_REDUCTION_FACTOR = 0.9;
  private static final double MIN_REDUCTION_FACTOR = 0.25;
  private static final double BUSY_GROWTH_FACTOR = 1.04;
  private static final double IDLE_REPLY_GROWTH_FACTOR = 1.12;
  private static final double IDLE_ENTRY_GROWTH_FACTOR = 2;
  private static final long SLOW_GROWTH_NANOS = 2_000_000_000L;
  private static final long IDLE_DELAY_NANOS = THRESHOLD_NANOS / 4;

  public final DelayProbe probe;
  public final ReplyBudget replyBudget;
  public final EntryBudget entryBudget;
  private final EventLoop loop;
  private final Supplier<Lease> currentLease;
  private final SuspectFilter suspectFilter;
  private double replyBytesPerSecond;
  private double probedReplyBytesPerSecond;
  private double timelyReplyBytesPerSecond;
  private double replicationBytesPerSecond;
  private long replicationBytes;
  private long intervalStartNanos;
  private long sampleNanos;
  private long replyReductionNanos;
  private long entryReductionNanos;
  private long linkDelayNanos;

  public LinkThrottle(
      EventLoop loop, BatchLimits limits, Supplier<Lease> currentLease, PeerLinks links) {
    this.loop = loop;
    this.currentLease = currentLease;
    probe = new DelayProbe(loop, links);
    replyBudget = new ReplyBudget(loop);
    entryBudget = new EntryBudget(limits);
    intervalStartNanos = loop.getNanoTime();
    suspectFilter = new SuspectFilter(probe);
    sampleNanos = intervalStartNanos;
    replyReductionNanos = intervalStartNanos;
    entryReductionNanos = intervalStartNanos - WARNING_GAP_NANOS;
  }

  public void recordPeerFrame(String nodeId, int byteCount) {
    replicationBytes += byteCount;
    probe.recordSentBytes(nodeId, byteCount);
  }

  /** Returns those of the current {@code suspects} that the registry should be told about. */
  public List<String> selectDueSuspects(List<String> suspects) {
    return suspectFilter.selectDueSuspects(suspects, loop.getNanoTime());
  }

  public void start() {
    loop.schedule(INTERVAL_NANOS, this::endInterval);
  }

  private void endInterval() {
    loop.schedule(INTERVAL_NANOS, this::endInterval);
    long nowNanos = loop.getNanoTime();
    updateRates(nowNanos);
    DelayProbe.Sample sample = probe.takeSample();
    if (sample.maxDelayNanos() != NO_SAMPLE) {
      sampleNanos = nowNanos;
      adjustEntryBudget(sample.maxDelayNanos(), nowNanos);
    } else if (nowNanos - sampleNanos > SAMPLE_TIMEOUT_NANOS) {
      adjustEntryBudget(0, nowNanos);
    }
    if (sample.commonDelayNanos() != NO_SAMPLE) {
      adjustReplyBudget(sample.commonDelayNanos(), nowNanos);
    } else if (linkDelayNanos > HARMLESS_DELAY_NANOS
        && nowNanos - sampleNanos < EXTRAPOLATION_NANOS) {
      // A growing queue also delays the samples that would show its growth.
      adjustReplyBudget(probe.estimateUnansweredDelayNanos(), nowNanos);
    } else if (replyBytesPerSecond
            > SURGE_FACTOR * Math.max(timelyReplyBytesPerSecond, ReplyBudget.MIN_BYTES_PER_SECOND)
        && isLinkSilent(nowNanos)) {
      // A surge can fill the queues so fast that no probe returns for seconds.
      replyReductionNanos = nowNanos;
      replyBudget.reduceLimit(1, timelyReplyBytesPerSecond);
    }
    if (nowNanos - replyReductionNanos > REPLY_LIMIT_NANOS) {
      replyBudget.removeLimit();
    }
    if (replyBytesPerSecond + replicationBytesPerSecond > MIN_PROBED_BYTES_PER_SECOND
        || !suspectFilter.getSuspects().isEmpty()) {
      probedReplyBytesPerSecond = replyBytesPerSecond;
      probe.sendProbes(suspectFilter.getSuspects());
    }
  }

  private void updateRates(long nowNanos) {
    double seconds = (nowNanos - intervalStartNanos) / 1e9;
    intervalStartNanos = nowNanos;
    replyBytesPerSecond +=
        RATE_WEIGHT * (replyBudget.takeSentBytes() / seconds - replyBytesPerSecond);
    replicationBytesPerSecond +=
        RATE_WEIGHT * (replicationBytes / seconds - replicationBytesPerSecond);
    replicationBytes = 0;
  }

  private void adjustEntryBudget(long delayNanos, long nowNanos) {
    boolean exceedsShare = isReplicationAboveShare();
    if (delayNanos <= THRESHOLD_NANOS || !exceedsShare) {
      // Soon after a reduction, a short delay is only a gap between two entries.
      boolean isIdle =
          delayNanos < IDLE_DELAY_NANOS && nowNanos - entryReductionNanos > SLOW_GROWTH_NANOS;
      entryBudget.raiseLimit(isIdle ? IDLE_ENTRY_GROWTH_FACTOR : BUSY_GROWTH_FACTOR);
    } else if (nowNanos - entryReductionNanos > delayNanos) {
      if (nowNanos - entryReductionNanos > WARNING_GAP_NANOS) {
        LOG.warn("the network is congested; reducing the size of log entries");
      }
      entryReductionNanos = nowNanos;
      entryBudget.reduceLimit(computeReductionFactor(delayNanos));
    }
  }

  private void adjustReplyBudget(long delayNanos, long nowNanos) {
    if (delayNanos <= HARMLESS_DELAY_NANOS || isReplicationAboveShare()) {
      replyBudget.raiseLimit(
          delayNanos < IDLE_DELAY_NANOS ? IDLE_REPLY_GROWTH_FACTOR : BUSY_GROWTH_FACTOR,
          replyBytesPerSecond);
    } else if (linkDelayNanos > HARMLESS_DELAY_NANOS
        && delayNanos > Math.max(THRESHOLD_NANOS, linkDelayNanos - IDLE_DELAY_NANOS)) {
      // A single late sample may be a pause, and a shrinking queue needs no further reduction.
      replyReductionNanos = nowNanos;
      replyBudget.reduceLimit(REPLY_REDUCTION_FACTOR, replyBytesPerSecond);
    }
    linkDelayNanos = delayNanos;
    if (delayNanos <= THRESHOLD_NANOS) {
      timelyReplyBytesPerSecond = probedReplyBytesPerSecond;
    }
  }

  /** Returns whether the probed peers and the registry are all late. */
  private boolean isLinkSilent(long nowNanos) {
    Lease lease = currentLease.get();
    return probe.estimateUnansweredDelayNanos() > HARMLESS_DELAY_NANOS
        && !lease.mayRead(nowNanos + LeaseTimes.READER_LEASE_NANOS - LATE_GRANT_NANOS);
  }

  private boolean isReplicationAboveShare() {
    return replicationBytesPerSecond
        > REPLICATION_SHARE * (replicationBytesPerSecond + replyBytesPerSecond);
  }

  private static double computeReductionFactor(long delayNanos) {
    return Math.max(
        MIN_REDUCTION_FACTOR,
        MAX_REDUCTION_FACTOR * Math.sqrt((double) THRESHOLD_NANOS / delayNanos));
  }
}
