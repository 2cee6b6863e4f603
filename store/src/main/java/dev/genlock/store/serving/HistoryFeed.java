package dev.genlock.store.serving;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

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
  private final TreeMap<Long, ClientRequest.LogReads> queue = new TreeMap<>();

  private long queuedBytes;
  private long lastPosition;
  private long sentPosition;
  private long droppedVectorCount;

  void addReads(NodeSession session, ClientRequest.LogReads request) {
    Deployment deployment = session.getImage().deployments().get(request.key().deployment());
    if (request.reads().length > ClientRequest.LogReads.MAX_BYTES
        || request.vectorCount() < 0
        || request.droppedVectorCount() < 0) {
      throw invalidArgument(
          "reads has %d bytes, vectorCount is %d and droppedVectorCount %d"
              .formatted(
                  request.reads().length, request.vectorCount(), request.droppedVectorCount()));
    } else if (deployment == null) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "deployment " + formatValue(request.key().deployment()) + " does not exist");
    }
    droppedVectorCount += request.droppedVectorCount();
    lastPosition = Math.max(lastPosition + 1, session.getClusterTimeMicros());
    queue.put(lastPosition, request);
    queuedBytes += REQUEST_OVERHEAD_BYTES + request.reads().length;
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
    lastPosition =
        Math.max(lastPosition, Math.max(request.afterPosition(), session.getClusterTimeMicros()));
    sentPosition = lastPosition;
    List<ClientRequest.LogReads> requests = new ArrayList<>();
    long byteCount = 0;
    for (Map.Entry<Long, ClientRequest.LogReads> entry :
        queue.tailMap(request.afterPosition(), false).entrySet()) {
      if (byteCount >= MAX_REPLY_BYTES) {
        sentPosition = entry.getKey() - 1;
        break;
      }
      requests.add(entry.getValue());
      byteCount += REQUEST_OVERHEAD_BYTES + entry.getValue().reads().length;
    }
    ClientReply.ReadLog reply =
        new ClientReply.ReadLog(
            requests, sentPosition, sentPosition == lastPosition, droppedVectorCount);
    droppedVectorCount = 0;
    return reply;
  }

  private ClientRequest.LogReads removeOldest() {
    ClientRequest.LogReads oldest = queue.pollFirstEntry().getValue();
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
