package dev.genlock.store.congestion;

import static dev.genlock.store.congestion.DelayProbe.INTERVAL_NANOS;

import dev.genlock.core.image.LeaseTimes;
import dev.genlock.protocol.control.NodeMessage.Stall;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.congestion.LinkThrottle.EntryLimit;
import dev.genlock.store.congestion.LinkThrottle.ReplyLimit;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.replication.CopyBudget;
import dev.genlock.store.replication.PeerLinks;
import dev.genlock.store.state.BatchLimits;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adapts what a node sends to the capacity of its link, so that leases and commits, which share the
 * link's queues, stay timely. It measures the link, and applies the limits of {@link LinkThrottle}.
 */
public final class CongestionController {
  private static final Logger LOG = LoggerFactory.getLogger(CongestionController.class);
  private static final long WARNING_GAP_NANOS = 10_000_000_000L;

  /** The weight of the last interval in the mean rates. */
  private static final double RATE_WEIGHT = 0.25;

  /** Above the rate of the probes themselves, so that an idle node sends none. */
  private static final double MIN_PROBED_BYTES_PER_SECOND = 20_000;

  /** The age of the reader lease at which the next grant is late. */
  private static final long LATE_GRANT_NANOS = LeaseTimes.RENEWAL_INTERVAL_NANOS + 50_000_000L;

  public final DelayProbe probe;
  public final ReplyBudget replyBudget;
  public final EntryBudget entryBudget;
  private final EventLoop loop;
  private final Supplier<Lease> currentLease;
  private final CopyBudget copyBudget;
  private volatile EntryLimit entryLimit;
  private volatile ReplyLimit replyLimit;
  private EntryLimit copyLimit;
  private List<String> suspectIds = List.of();
  private double replyBytesPerSecond;
  private double replicationBytesPerSecond;
  private long replicationBytes;
  private long intervalStartNanos;
  private long sampleNanos;
  private long nextWarningNanos;

  public CongestionController(
      EventLoop loop,
      BatchLimits limits,
      Supplier<Lease> currentLease,
      PeerLinks links,
      MeterRegistry meters) {
    this.loop = loop;
    this.currentLease = currentLease;
    intervalStartNanos = loop.getNanoTime();
    sampleNanos = intervalStartNanos;
    nextWarningNanos = intervalStartNanos;
    entryLimit = EntryLimit.createInitial(intervalStartNanos);
    replyLimit = ReplyLimit.createInitial(intervalStartNanos);
    copyLimit = new EntryLimit(0, entryLimit.reductionNanos());
    copyBudget = links.getCopyBudget();
    probe = new DelayProbe(loop, links);
    replyBudget = new ReplyBudget(loop);
    entryBudget = new EntryBudget(limits, entryLimit.fraction());
    registerGauge(meters, "genlock.store.link.delay.seconds", () -> replyLimit.delayNanos() / 1e9);
    registerGauge(meters, "genlock.store.link.entry.fraction", () -> entryLimit.fraction());
    registerGauge(
        meters,
        "genlock.store.link.reply.limit.bytes",
        () ->
            replyLimit.bytesPerSecond() == LinkThrottle.NO_REPLY_LIMIT
                ? Double.POSITIVE_INFINITY
                : replyLimit.bytesPerSecond());
  }

  public void recordPeerFrame(String nodeId, int byteCount) {
    replicationBytes += byteCount;
    probe.recordSentBytes(nodeId, byteCount);
  }

  /**
   * Adds the delays by which the registry tells congestion from a failure, and probes the nodes.
   */
  public List<Stall> describeStalls(List<String> newSuspectIds) {
    suspectIds = newSuspectIds;
    return newSuspectIds.stream()
        .map(
            id ->
                new Stall(
                    id,
                    probe.getRecentDelayNanos(id) / 1000,
                    probe.getMaxRecentDelayNanos() / 1000))
        .toList();
  }

  public void start() {
    loop.schedule(INTERVAL_NANOS, this::endInterval);
  }

  /**
   * Registers the gauge {@code name}, and removes any that a previous store incarnation registered.
   */
  private static void registerGauge(MeterRegistry meters, String name, Supplier<Number> value) {
    meters.find(name).gauges().forEach(meters::remove);
    Gauge.builder(name, value).register(meters);
  }

  private void endInterval() {
    // The clock is read first, so that a pause in between cannot make the next interval empty.
    long nowNanos = loop.getNanoTime();
    loop.schedule(INTERVAL_NANOS, this::endInterval);
    updateRates(nowNanos);
    DelayProbe.Delays delays = probe.takeDelays();
    if (delays.entryNanos() != DelayProbe.NO_SAMPLE) {
      sampleNanos = nowNanos;
    }
    applyLimits(
        new LinkThrottle.Sample(
            nowNanos,
            delays,
            nowNanos - sampleNanos,
            !currentLease
                .get()
                .mayRead(
                    nowNanos
                        + loop.getSuspendedNanos()
                        + LeaseTimes.READER_LEASE_NANOS
                        - LATE_GRANT_NANOS),
            replyBytesPerSecond,
            replicationBytesPerSecond,
            entryBudget.wasFilled()));
    if (replyBytesPerSecond + replicationBytesPerSecond > MIN_PROBED_BYTES_PER_SECOND
        || !suspectIds.isEmpty()) {
      probe.sendProbes(suspectIds);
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

  private void applyLimits(LinkThrottle.Sample sample) {
    EntryLimit entries = LinkThrottle.computeEntryLimit(entryLimit, sample);
    ReplyLimit replies = LinkThrottle.computeReplyLimit(replyLimit, sample);
    boolean reducesEntries = entries.fraction() < entryLimit.fraction();
    if ((reducesEntries || replies.bytesPerSecond() < replyLimit.bytesPerSecond())
        && sample.nowNanos() - nextWarningNanos >= 0) {
      nextWarningNanos = sample.nowNanos() + WARNING_GAP_NANOS;
      LOG.warn(
          "the network is congested; {}",
          reducesEntries ? "reducing the size of log entries" : "limiting read replies");
    }
    if (!entries.equals(entryLimit)) {
      entryBudget.setFraction(entries.fraction());
    }
    replyBudget.setLimit(replies.bytesPerSecond());
    copyLimit =
        LinkThrottle.computeCopyLimit(
            copyLimit, sample, copyBudget.wasFilled(), copyBudget.getIdleNanos());
    copyBudget.setLimit(copyLimit.fraction() * LinkThrottle.MAX_COPY_BYTES_PER_SECOND);
    entryLimit = entries;
    replyLimit = replies;
  }
}
