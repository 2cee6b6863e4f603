package dev.genlock.client.connection;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.transport.Network;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A store node as one client sees it: a {@link NodeConnection}, a {@link NodeHealth} and a {@link
 * NodeCost}. It probes a suspect node until that answers under a lease. Loop only.
 */
public final class NodeLink {
  public static final long PING_TIMEOUT_NANOS = 3_000_000_000L;

  private static final long MIN_PROBE_INTERVAL_NANOS = 100_000_000L;
  private static final long MAX_PROBE_INTERVAL_NANOS = 4_000_000_000L;
  private static final long IDLE_TIMEOUT_NANOS = 60_000_000_000L;

  /** Receives what is not the reply to a {@link #sendRequest}. */
  public interface Listener {
    void onReadReply(NodeLink link, byte[] buffer, int offset, int length);

    void onUpdate(NodeLink link, ClientReply.Update update);

    /** A suspect node has answered under a lease. */
    void onRecovered(NodeLink link);

    /** Precedes {@link #onClosed} if a token or certificate was not accepted. */
    void onUnauthenticated(NodeLink link, String reason);

    void onClosed(NodeLink link, String reason);
  }

  public final Address address;

  /** A small number that no other link of the client has, for arrays and bit sets of links. */
  public final int index;

  public final NodeHealth health;
  public final NodeCost cost;

  private final ClientContext context;
  private final Listener listener;
  private final NodeConnection connection;

  private @Nullable ProxyFallback proxyFallback;
  private String zone = "";
  private boolean live = true;
  private boolean probing;
  private long probedAtNanos;
  private long probeIntervalNanos;

  public NodeLink(
      Address address, int index, ClientContext context, Network network, Listener listener) {
    this.address = address;
    this.index = index;
    this.context = context;
    this.listener = listener;
    probedAtNanos = context.loop.getNanoTime();
    health = new NodeHealth(probedAtNanos);
    cost = new NodeCost(context.loop.getRandom());
    connection = new NodeConnection(this, context, network, listener);
  }

  public void applyNodeInfo(NodeInfo node) {
    String clientZone = context.options.zone();
    zone = node.zone();
    cost.setInOtherZone(clientZone != null && !clientZone.equals(zone));
    live = node.live();
  }

  /**
   * {@code findRoute} returns null if no other node can pass requests on. {@code probeProxies}
   * calls {@link #probeIfIdle} on the other nodes' links.
   */
  public void enableProxyFallback(
      Supplier<ProxyFallback.@Nullable Route> findRoute, Runnable probeProxies) {
    proxyFallback = new ProxyFallback(this, context, findRoute, probeProxies);
  }

  /** Pings an open connection without pending requests, whose failure nothing else would show. */
  public void probeIfIdle() {
    if (proxyFallback != null
        && isOpen()
        && connection.getIdleNanos(context.loop.getNanoTime()) > 0) {
      proxyFallback.startProbe();
    }
  }

  /** Returns whether the node has been silent since a request and then a probe failed. */
  public boolean isUnreachable() {
    return proxyFallback != null && proxyFallback.isUnreachable();
  }

  public void markRemoved() {
    live = false;
  }

  public boolean isLive() {
    return live;
  }

  public boolean isOpen() {
    return connection.isOpen();
  }

  public String getZone() {
    return zone;
  }

  public LinkHealth getHealth(long nowNanos) {
    if (health.isSuspect()) {
      return connection.isAwaitingReconnect(nowNanos) || cost.getInFlightReadCount() > 0
          ? LinkHealth.UNUSABLE
          : LinkHealth.SUSPECT;
    }
    return health.isBackingOff(nowNanos) ? LinkHealth.BACKING_OFF : LinkHealth.HEALTHY;
  }

  public long getLastReceivedNanos() {
    return connection.getLastReceivedNanos();
  }

  /** Records that the node refused a read, and asks it when it serves again. */
  public void markRefusing(long nowNanos) {
    health.markDown(nowNanos);
    if (connection.isOpen()) {
      tryProbe(nowNanos);
    }
  }

  /** Records that the node answered under a lease. */
  public void markServing() {
    if (health.isSuspect()) {
      health.markServing(getLastReceivedNanos());
      connection.resetReconnectBackoff();
      probeIntervalNanos = 0;
      listener.onRecovered(this);
    }
  }

  /** Ages the cost and closes an idle connection. Call it twice a second. */
  public void expireIdleState(long nowNanos) {
    cost.decayRoundTrip();
    if (cost.getInFlightReadCount() == 0
        && connection.getIdleNanos(nowNanos) > IDLE_TIMEOUT_NANOS) {
      close("closed while idle");
    }
  }

  /**
   * Probes a suspect node, and returns whether it did. There is one probe at a time, with backoff,
   * because every client probes an overloaded node.
   */
  public boolean tryProbe(long nowNanos) {
    if (!health.isSuspect() || probing || nowNanos - probedAtNanos < probeIntervalNanos) {
      return false;
    }
    probeIntervalNanos =
        Math.min(
            MAX_PROBE_INTERVAL_NANOS, Math.max(MIN_PROBE_INTERVAL_NANOS, 3 * probeIntervalNanos));
    sendPing(nowNanos);
    return true;
  }

  /** Sends a ping, unless an earlier one is unanswered. */
  public void sendPing(long nowNanos) {
    if (!probing) {
      probing = true;
      probedAtNanos = nowNanos;
      sendDirectRequest(new ClientRequest.Ping(), PING_TIMEOUT_NANOS, this::handleProbeReply);
    }
  }

  /** The connection has already counted a Pong as a sign of health. */
  private void handleProbeReply(ClientReply.Body reply) {
    probing = false;
    closeIfSilent(reply);
  }

  /** Closes the connection if a ping's {@code reply} is a timeout, and nothing else has arrived. */
  void closeIfSilent(ClientReply.Body reply) {
    long nowNanos = context.loop.getNanoTime();
    if (reply instanceof ClientReply.Failure failure
        && failure.code() == ErrorCode.TIMEOUT
        && nowNanos - getLastReceivedNanos() >= PING_TIMEOUT_NANOS) {
      health.markDown(nowNanos);
      close(failure.message());
    }
  }

  public void sendRead(byte[] frame, int length, long nowNanos) {
    connection.prepareSend(nowNanos).send(frame, 0, length);
  }

  /** Adds a frame that may wait for {@link #flushReads}. */
  public void bufferRead(byte[] frame, int length, long nowNanos) {
    cost.addBufferedRead();
    connection.prepareSend(nowNanos).buffer(frame, 0, length);
  }

  public void flushReads() {
    cost.clearBufferedReads();
    connection.flush();
  }

  /**
   * Sends a request. {@code callback} runs once and never inline. A timeout reaches it as a TIMEOUT
   * failure and a closed connection as an UNAVAILABLE one. After the client closes it never runs.
   */
  public void sendRequest(
      ClientRequest.Body body, long timeoutNanos, Consumer<ClientReply.Body> callback) {
    if (proxyFallback == null) {
      sendDirectRequest(body, timeoutNanos, callback);
    } else {
      proxyFallback.sendRequest(body, timeoutNanos, callback);
    }
  }

  void sendDirectRequest(
      ClientRequest.Body body, long timeoutNanos, Consumer<ClientReply.Body> callback) {
    if (context.isClosed()) {
      return;
    }
    if (health.isSuspect() && connection.isAwaitingReconnect(context.loop.getNanoTime())) {
      connection.refuseRequest(callback);
    } else {
      connection.sendRequest(body, timeoutNanos, callback);
    }
  }

  /** Sends a request whose reply nobody awaits, even while the client closes. */
  public void sendNotification(ClientRequest.Body body, long timeoutNanos) {
    sendNotification(body, timeoutNanos, reply -> {});
  }

  /** Also passes the reply to {@code callback}, unless the link is unusable and nothing is sent. */
  public void sendNotification(
      ClientRequest.Body body, long timeoutNanos, Consumer<ClientReply.Body> callback) {
    if (getHealth(context.loop.getNanoTime()) != LinkHealth.UNUSABLE) {
      connection.sendRequest(body, timeoutNanos, callback);
    }
  }

  public String describeFailure(String reason) {
    return "store node " + address + ": " + reason;
  }

  /** Closes the connection and fails everything in flight. The next send opens another. */
  public void close(String reason) {
    connection.close(reason);
  }
}
