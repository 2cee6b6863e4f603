package dev.genlock.client.read;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.LinkHealth;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.topology.ReaderSet;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the one node of its subset that a client prefers, so that many clients load the nodes
 * evenly without coordination. Loop only.
 *
 * <p>Every few seconds a reading client asks its subset for their read rates. If it would lower the
 * higher rate by moving, it moves with probability {@code 1 - lowRate / highRate}, which keeps the
 * clients of one node from moving together (Berenbrink et al., Distributed Selfish Load Balancing).
 * The pings also keep the connections for hedges open. See journal/reader-subsets.md.
 */
final class ReaderBalancer {
  private static final long INTERVAL_NANOS = 4_000_000_000L;

  private final ClientContext context;
  private @Nullable NodeLink preferredLink;
  private boolean hasRead;
  private long startNanos;
  private long nextProbeNanos;
  private int preferredReadCount;

  ReaderBalancer(ClientContext context) {
    this.context = context;
  }

  /** Records a read from {@code link}, which is one of several {@code readers}. */
  void recordRead(ReaderSet readers, NodeLink link, long nowNanos) {
    if (preferredLink == null && needsBalancing(readers)) {
      setPreferredLink(link, nowNanos);
    }
    if (!hasRead) {
      hasRead = true;
      scheduleProbe(nowNanos - INTERVAL_NANOS / 4);
    }
    preferredReadCount += link == preferredLink ? 1 : 0;
    if (nowNanos - nextProbeNanos >= 0) {
      scheduleProbe(nowNanos);
      probeSubset(readers, nowNanos);
    }
  }

  /** The subset of fewer readers is the same in all clients, whose costs then spread the reads. */
  private static boolean needsBalancing(ReaderSet readers) {
    return readers.links.length > ReaderSet.MIN_SUBSET_SIZE;
  }

  private void scheduleProbe(long fromNanos) {
    nextProbeNanos =
        fromNanos + INTERVAL_NANOS / 2 + context.loop.getRandom().nextLong(INTERVAL_NANOS);
  }

  private void probeSubset(ReaderSet readers, long nowNanos) {
    Consumer<NodeLink> askNode =
        link ->
            link.sendRequest(new ClientRequest.Ping(), NodeLink.PING_TIMEOUT_NANOS, reply -> {});
    if (needsBalancing(readers)) {
      askNode = new LoadProbe(preferredReadCount * 1e9 / (nowNanos - startNanos))::askNode;
      startNanos = nowNanos;
      preferredReadCount = 0;
    }
    for (int i = 0, end = readers.findSubsetEnd(ReaderSet.MIN_SUBSET_SIZE); i < end; i++) {
      if (readers.links[i].getHealth(nowNanos).isBetterThan(LinkHealth.SUSPECT)) {
        askNode.accept(readers.links[i]);
      }
    }
  }

  private void setPreferredLink(NodeLink link, long nowNanos) {
    if (preferredLink != null) {
      preferredLink.cost.setPreferred(false);
    }
    link.cost.setPreferred(true);
    preferredLink = link;
    startNanos = nowNanos;
    preferredReadCount = 0;
  }

  private final class LoadProbe {
    private final double ownReadsPerSecond;
    private final Map<NodeLink, Long> readsPerSecondByLink = new LinkedHashMap<>();
    private int pendingCount;

    LoadProbe(double ownReadsPerSecond) {
      this.ownReadsPerSecond = ownReadsPerSecond;
    }

    void askNode(NodeLink link) {
      pendingCount++;
      link.sendRequest(
          new ClientRequest.Ping(),
          NodeLink.PING_TIMEOUT_NANOS,
          reply -> {
            if (reply instanceof ClientReply.Pong pong && !link.cost.isInOtherZone()) {
              readsPerSecondByLink.put(link, pong.readsPerSecond());
            }
            if (--pendingCount == 0) {
              readsPerSecondByLink.entrySet().stream()
                  .min(Map.Entry.comparingByValue())
                  .ifPresent(lowest -> considerMove(lowest.getKey(), lowest.getValue()));
            }
          });
    }

    private void considerMove(NodeLink link, long lowRate) {
      Long highRate = readsPerSecondByLink.get(preferredLink);
      if (highRate == null
          || (lowRate + ownReadsPerSecond < highRate
              && context.loop.getRandom().nextLong(highRate) >= lowRate)) {
        setPreferredLink(link, context.loop.getNanoTime());
      }
    }
  }
}
