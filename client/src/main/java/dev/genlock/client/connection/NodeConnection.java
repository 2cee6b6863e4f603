package dev.genlock.client.connection;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.protocol.transport.Network;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The lazily opened connection of a link, and the requests other than reads on it. Loop only. */
final class NodeConnection {
  private static final long MIN_RECONNECT_NANOS = 20_000_000L;
  private static final long MAX_RECONNECT_NANOS = 500_000_000L;

  private record PendingRequest(Consumer<ClientReply.Body> callback, EventLoop.Timer timer) {}

  private final NodeLink link;
  private final ClientContext context;
  private final Network network;
  private final NodeLink.Listener listener;
  private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();

  private @Nullable Connection connection;
  private @Nullable Handler handler;
  private String closeReason = "not connected";
  private long nextRequestId = 1;
  private int closeCount;
  private long reconnectAtNanos;
  private long lastReceivedNanos;
  private long lastSentNanos;

  NodeConnection(
      NodeLink link, ClientContext context, Network network, NodeLink.Listener listener) {
    this.link = link;
    this.context = context;
    this.network = network;
    this.listener = listener;
    reconnectAtNanos = context.loop.getNanoTime();
    lastReceivedNanos = reconnectAtNanos;
  }

  boolean isOpen() {
    return connection != null;
  }

  boolean isAwaitingReconnect(long nowNanos) {
    return connection == null && nowNanos - reconnectAtNanos < 0;
  }

  void resetReconnectBackoff() {
    closeCount = 0;
  }

  long getLastReceivedNanos() {
    return lastReceivedNanos;
  }

  /** Returns for how long the connection has had nothing to do, apart from awaiting reads. */
  long getIdleNanos(long nowNanos) {
    return pendingRequests.isEmpty() ? nowNanos - lastSentNanos : 0;
  }

  /** Returns the connection for a frame that is sent now, and opens it if necessary. */
  Connection prepareSend(long nowNanos) {
    if (connection == null) {
      handler = new Handler();
      connection = network.connect(link.address, context.loop, handler);
      String clusterId = context.getExpectedClusterId();
      if (clusterId != null) {
        byte[] frame =
            ClientFrames.encodeRequest(
                new ClientRequest(0, new ClientRequest.ExpectCluster(clusterId)));
        connection.buffer(frame, 0, frame.length);
      }
    }
    lastSentNanos = nowNanos;
    return connection;
  }

  void flush() {
    if (connection != null) {
      connection.flush();
    }
  }

  void sendRequest(
      ClientRequest.Body body, long timeoutNanos, Consumer<ClientReply.Body> callback) {
    long requestId = nextRequestId++;
    prepareSend(context.loop.getNanoTime())
        .send(ClientFrames.encodeRequest(new ClientRequest(requestId, body)));
    long millis = timeoutNanos / 1_000_000;
    Runnable expire =
        () -> failRequest(requestId, ErrorCode.TIMEOUT, "no reply within " + millis + " ms");
    pendingRequests.put(
        requestId, new PendingRequest(callback, context.loop.schedule(timeoutNanos, expire)));
  }

  /** Fails a request with the reason for which the last connection closed, but not inline. */
  void refuseRequest(Consumer<ClientReply.Body> callback) {
    long requestId = nextRequestId++;
    Runnable expire = () -> failRequest(requestId, ErrorCode.UNAVAILABLE, closeReason);
    pendingRequests.put(requestId, new PendingRequest(callback, context.loop.schedule(0, expire)));
  }

  private void failRequest(long requestId, ErrorCode code, String reason) {
    completeRequest(requestId, new ClientReply.Failure(code, link.describeFailure(reason), 0));
  }

  private void completeRequest(long requestId, ClientReply.Body reply) {
    PendingRequest request = pendingRequests.remove(requestId);
    if (request != null) {
      request.timer.cancel();
      if (!context.isClosed()) {
        request.callback.accept(reply);
      }
    }
  }

  void close(String reason) {
    if (connection == null) {
      return;
    }
    connection.close();
    connection = null;
    handler = null;
    closeReason = reason;
    reconnectAtNanos =
        context.loop.getNanoTime()
            + context.computeBackoffNanos(closeCount++, MIN_RECONNECT_NANOS, MAX_RECONNECT_NANOS);
    List<Long> requestIds = new ArrayList<>(pendingRequests.keySet());
    listener.onClosed(link, reason);
    requestIds.forEach(requestId -> failRequest(requestId, ErrorCode.UNAVAILABLE, reason));
  }

  /** The events of one connection, which are ignored once it has been replaced. */
  private final class Handler implements FrameHandler {
    private boolean inBatch;

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
      if (handler != this) {
        return;
      }
      if (!inBatch) {
        inBatch = true;
        lastReceivedNanos = context.loop.getNanoTime();
      }
      if (buffer[offset] == FrameType.READ_REPLY) {
        listener.onReadReply(link, buffer, offset, length);
        return;
      }
      ClientReply reply = ClientFrames.decodeReply(buffer, offset, length);
      if (reply.requestId() == 0 && reply.body() instanceof ClientReply.Update update) {
        listener.onUpdate(link, update);
        return;
      }
      if (!(reply.body() instanceof ClientReply.Failure)) {
        link.markServing();
      }
      completeRequest(reply.requestId(), reply.body());
    }

    @Override
    public void onBatchEnd() {
      inBatch = false;
    }

    @Override
    public void onClosed() {
      if (handler == this && connection != null) {
        link.health.markDown(context.loop.getNanoTime());
        String reason =
            Objects.requireNonNullElse(connection.getCloseReason(), "the connection closed");
        if (connection.isUnauthenticated()) {
          listener.onUnauthenticated(link, reason);
        }
        close(reason);
      }
    }
  }
}
