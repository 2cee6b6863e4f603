package dev.genlock.store.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.store.lease.NodeSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers the history node's requests that concern no shard, and queues the reads that clients log
 * for it. Node loop only.
 */
final class HistoryFeed {
  private static final long MAX_QUEUED_BYTES =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32);
  private static final int MAX_REPLY_BYTES = 512 << 10;
  private static final int REQUEST_OVERHEAD_BYTES = 512;

  /** By position. The oldest are dropped while the history node is absent or slow. */
  private final TreeMap<Long, ClientRequest.RouteLog> queue = new TreeMap<>();

  /**
   * Non-null once the node stops. Completes when the history node has collected the whole queue.
   */
  private @Nullable CompletableFuture<Void> drained;

  private long queuedBytes;
  private long lastPosition;
  private long sentPosition;
  private long collectedPosition;
  private long droppedVectorCount;

  /** Refuses further reads, so that clients send them to another node. */
  CompletableFuture<Void> drainQueue() {
    drained = new CompletableFuture<>();
    completeDrainIfCollected();
    return drained;
  }

  private void completeDrainIfCollected() {
    if (drained != null && queue.higherKey(collectedPosition) == null) {
      drained.complete(null);
    }
  }

  void addReads(NodeSession session, ClientRequest.LogReads request) {
    if (drained != null) {
      throw new GenlockException(ErrorCode.UNAVAILABLE, "the store node is stopping");
    }
    droppedVectorCount += Math.clamp(request.droppedVectorCount(), 0, Integer.MAX_VALUE);
    lastPosition = Math.max(lastPosition, session.getClusterTimeMicros());
    for (ClientRequest.RouteLog route : request.routes()) {
      if (route.vectorCount() > 0
          && route.reads().length <= ClientRequest.RouteLog.MAX_BYTES
          && session.getImage().deployments().containsKey(route.key().deployment())) {
        queue.put(++lastPosition, route);
        queuedBytes += REQUEST_OVERHEAD_BYTES + route.reads().length;
      } else {
        droppedVectorCount += Math.max(0, route.vectorCount());
      }
    }
    while (queuedBytes > MAX_QUEUED_BYTES) {
      boolean isSent = queue.firstKey() <= sentPosition;
      int vectorCount = removeOldest().vectorCount();
      droppedVectorCount += isSent ? 0 : vectorCount;
    }
  }

  ClientReply.ReadLog getReads(NodeSession session, ClientRequest.GetReadLog request) {
    while (!queue.isEmpty() && queue.firstKey() <= request.savedPosition()) {
      removeOldest();
    }
    collectedPosition = request.afterPosition();
    completeDrainIfCollected();
    lastPosition =
        Math.max(lastPosition, Math.max(request.afterPosition(), session.getClusterTimeMicros()));
    sentPosition = lastPosition;
    List<ClientRequest.RouteLog> routes = new ArrayList<>();
    long byteCount = 0;
    for (Map.Entry<Long, ClientRequest.RouteLog> entry :
        queue.tailMap(request.afterPosition(), false).entrySet()) {
      if (byteCount >= MAX_REPLY_BYTES) {
        sentPosition = entry.getKey() - 1;
        break;
      }
      routes.add(entry.getValue());
      byteCount += REQUEST_OVERHEAD_BYTES + entry.getValue().reads().length;
    }
    ClientReply.ReadLog reply =
        new ClientReply.ReadLog(
            routes, sentPosition, sentPosition == lastPosition, droppedVectorCount);
    droppedVectorCount = 0;
    return reply;
  }

  private ClientRequest.RouteLog removeOldest() {
    ClientRequest.RouteLog oldest = queue.pollFirstEntry().getValue();
    queuedBytes -= REQUEST_OVERHEAD_BYTES + oldest.reads().length;
    return oldest;
  }

  static ClientReply.Sources describeSources(
      NodeSession session, ClientRequest.DescribeSources request) {
    ClusterImage image = session.getImage();
    return new ClientReply.Sources(
        session.getClusterId(),
        image.epoch(),
        session.getClusterTimeMicros(),
        session.getLease().watermarks().listAll(),
        image.epoch() <= request.knownEpoch()
            ? null
            : new ClientReply.SourceLayout(
                List.copyOf(image.keyspaces().values()),
                List.copyOf(image.sources().values()),
                image.erasures().isEmpty() ? 0 : image.erasures().lastEntry().getValue().epoch(),
                image.erasures().size(),
                image.nodes().values().stream().filter(NodeInfo::live).map(NodeInfo::id).toList(),
                image.deployments().values().stream()
                    .filter(deployment -> deployment.logFraction() > 0)
                    .map(Deployment::name)
                    .toList()));
  }
}
