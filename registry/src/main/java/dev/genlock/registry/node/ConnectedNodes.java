package dev.genlock.registry.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.ImageTransfer;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.membership.ProcessRef;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The current connection of each store node, and the requests and notices that the leader sends.
 */
final class ConnectedNodes {
  private static final long STATUS_TIMEOUT_NANOS = 2_000_000_000L;

  /** The time of a coverage sample grows with the views, the shards and the node's load. */
  private static final long COVERAGE_TIMEOUT_NANOS = AdminOptions.DEFAULT_TIMEOUT.toNanos();

  /** A status request is abandoned before its deadline if its node is silent for this long. */
  private static final long HEARTBEAT_TIMEOUT_NANOS = 1_000_000_000L;

  /** Each notice causes one lease request per node, so this bounds them to 10,000 a second. */
  private static final long NOTICE_INTERVAL_PER_NODE_NANOS = 100_000L;

  /** Bounds the replies that the loop may have to decode before it reads a lease request. */
  static final int STATUS_WINDOW_SIZE = 48;

  /** A request leaves the window after this long, so that silent nodes delay no others. */
  private static final long STATUS_WINDOW_TIMEOUT_NANOS = 100_000_000L;

  private record StatusCall(
      NodeConnection connection,
      EventLoop.Timer timeout,
      Map<Integer, NodeStatus> parts,
      Consumer<@Nullable NodeStatus> onReply) {
    StatusCall withTimeout(EventLoop.Timer newTimeout) {
      return new StatusCall(connection, newTimeout, parts, onReply);
    }
  }

  private record Heartbeat(
      long incarnation,
      long knownEpoch,
      long requestId,
      long memoryUsedBytes,
      long receivedNanos) {}

  private final EventLoop loop;
  private final Map<String, NodeConnection> connections = new TreeMap<>();
  private final Map<Long, StatusCall> statusCalls = new TreeMap<>();
  private final Map<String, Heartbeat> newestHeartbeats = new HashMap<>();
  private final ArrayDeque<Runnable> queuedStatusRequests = new ArrayDeque<>();
  private final Map<Long, EventLoop.Timer> statusWindow = new HashMap<>();
  private long nextRequestId = 1;
  private long newestEpoch;
  private long otherLeaderEpoch;
  private boolean noticeScheduled;
  private long noticeSentNanos;

  ConnectedNodes(EventLoop loop) {
    this.loop = loop;
    this.noticeSentNanos = loop.getNanoTime();
  }

  /** Makes {@code connection} the current one of {@code node}, unless a newer one is open. */
  void bind(NodeInfo node, NodeConnection connection) {
    connection.setProcess(ProcessRef.of(node));
    NodeConnection current = connections.get(node.id());
    if (current == null || current.getSerialNumber() < connection.getSerialNumber()) {
      connections.put(node.id(), connection);
    }
  }

  /** A figure from an earlier term can be arbitrarily old. */
  void clearMemoryUse() {
    newestHeartbeats.clear();
  }

  /**
   * Records that another registry process has led at {@code epoch}. It may have received newer
   * figures than those of earlier epochs, which a cut can also deliver late.
   */
  void recordOtherLeader(long epoch) {
    otherLeaderEpoch = epoch;
  }

  /** The node has restarted, so its connection and its last figure are another process's. */
  void forgetProcess(String nodeId) {
    connections.remove(nodeId);
    newestHeartbeats.remove(nodeId);
  }

  /**
   * Returns false if a later request of the node's process has arrived before, as it can when an
   * abandoned connection delivers its frames after a cut.
   */
  boolean tryRecordHeartbeat(NodeMessage.LeaseRequest request) {
    Heartbeat newest = newestHeartbeats.get(request.nodeId());
    if (newest != null
        && newest.incarnation == request.incarnation()
        && newest.requestId > request.requestId()) {
      return false;
    }
    newestHeartbeats.put(
        request.nodeId(),
        new Heartbeat(
            request.incarnation(),
            request.knownEpoch(),
            request.requestId(),
            request.memoryUsedBytes(),
            loop.getNanoTime()));
    return true;
  }

  /** Returns the value in the node's newest heartbeat, or 0 if it has none or an outdated one. */
  long getMemoryUsedBytes(String nodeId) {
    Heartbeat newest = newestHeartbeats.get(nodeId);
    return newest == null || Math.max(newest.knownEpoch, newest.incarnation) < otherLeaderEpoch
        ? 0
        : newest.memoryUsedBytes;
  }

  /** Returns true if the closed {@code connection} was the current one of its node. */
  boolean unbind(NodeConnection connection) {
    statusCalls.entrySet().stream()
        .filter(entry -> entry.getValue().connection == connection)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(requestId -> completeStatusCall(requestId, null));
    ProcessRef process = connection.getProcess();
    return process != null && connections.remove(process.nodeId(), connection);
  }

  /** Sends small {@code changes} to the delegates, whose reports the acknowledgement waits for. */
  void sendToDelegates(ClusterImage image, ImageTransfer changes) {
    List<NodeConnection> receivers =
        image.delegateTerms().values().stream()
            .flatMap(term -> term.members().stream())
            .map(member -> connections.get(member.nodeId()))
            // A grant has shown that the node's image is from this registry's history.
            .filter(
                connection -> connection != null && !connection.isNew() && connection.isWritable())
            .distinct()
            .toList();
    byte[] frame = receivers.isEmpty() ? null : changes.tryEncodeUpdate();
    if (frame != null) {
      receivers.forEach(connection -> connection.sendFrame(frame));
    }
  }

  /** Asks every node to renew its lease soon. */
  void announceEpoch(long epoch) {
    newestEpoch = epoch;
    if (!noticeScheduled) {
      noticeScheduled = true;
      long dueNanos = noticeSentNanos + connections.size() * NOTICE_INTERVAL_PER_NODE_NANOS;
      loop.schedule(Math.max(0, dueNanos - loop.getNanoTime()), this::sendNotice);
    }
  }

  private void sendNotice() {
    noticeScheduled = false;
    noticeSentNanos = loop.getNanoTime();
    byte[] frame = MessageCodec.encodeFrame(new RegistryMessage.EpochNotice(newestEpoch));
    for (NodeConnection connection : List.copyOf(connections.values())) {
      if (connection.isWritable()) {
        connection.sendFrame(frame);
      }
    }
  }

  /** See {@link CatalogHost#requestStatus}. */
  void requestStatus(
      String nodeId,
      RegistryMessage.StatusRequest request,
      Consumer<@Nullable NodeStatus> onReply) {
    queuedStatusRequests.addLast(() -> sendStatusRequest(nodeId, request, onReply));
    fillStatusWindow();
  }

  private void fillStatusWindow() {
    while (statusWindow.size() < STATUS_WINDOW_SIZE && !queuedStatusRequests.isEmpty()) {
      queuedStatusRequests.removeFirst().run();
    }
  }

  private void releaseStatusWindow(long requestId) {
    EventLoop.Timer timer = statusWindow.remove(requestId);
    if (timer != null) {
      timer.cancel();
      fillStatusWindow();
    }
  }

  private void sendStatusRequest(
      String nodeId,
      RegistryMessage.StatusRequest request,
      Consumer<@Nullable NodeStatus> onReply) {
    NodeConnection connection = connections.get(nodeId);
    if (connection == null || connection.isClosed()) {
      loop.execute(() -> onReply.accept(null));
      return;
    }
    long requestId = nextRequestId++;
    boolean samplesViews = request.sampleCoverage() && !List.of().equals(request.viewIds());
    long deadlineNanos =
        loop.getNanoTime() + (samplesViews ? COVERAGE_TIMEOUT_NANOS : STATUS_TIMEOUT_NANOS);
    EventLoop.Timer timeout = scheduleTimeout(requestId, nodeId, deadlineNanos);
    statusCalls.put(requestId, new StatusCall(connection, timeout, new TreeMap<>(), onReply));
    statusWindow.put(
        requestId,
        loop.schedule(STATUS_WINDOW_TIMEOUT_NANOS, () -> releaseStatusWindow(requestId)));
    connection.send(request.withRequestId(requestId));
  }

  /** A repeated request would start from nothing, so a running node has until the deadline. */
  private EventLoop.Timer scheduleTimeout(long requestId, String nodeId, long deadlineNanos) {
    return loop.schedule(
        STATUS_TIMEOUT_NANOS,
        () -> {
          if (loop.getNanoTime() < deadlineNanos && hasRecentHeartbeat(nodeId)) {
            statusCalls.computeIfPresent(
                requestId,
                (_, call) -> call.withTimeout(scheduleTimeout(requestId, nodeId, deadlineNanos)));
          } else {
            completeStatusCall(requestId, null);
          }
        });
  }

  private boolean hasRecentHeartbeat(String nodeId) {
    Heartbeat newest = newestHeartbeats.get(nodeId);
    return newest != null && loop.getNanoTime() - newest.receivedNanos < HEARTBEAT_TIMEOUT_NANOS;
  }

  void onStatusReply(NodeConnection connection, NodeMessage.StatusReply reply) {
    StatusCall call = statusCalls.get(reply.requestId());
    if (call != null && call.connection == connection) {
      call.parts.put(reply.partIndex(), reply.status());
      if (call.parts.size() == reply.partCount()) {
        completeStatusCall(reply.requestId(), NodeStatus.join(List.copyOf(call.parts.values())));
      }
    }
  }

  private void completeStatusCall(long requestId, @Nullable NodeStatus status) {
    StatusCall call = statusCalls.remove(requestId);
    if (call != null) {
      call.timeout.cancel();
      releaseStatusWindow(requestId);
      call.onReply.accept(status);
    }
  }
}
