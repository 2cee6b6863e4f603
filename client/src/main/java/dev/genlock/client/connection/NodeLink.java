package dev.genlock.client.connection;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.NodeInfo;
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

/**
 * Owns one lazily opened connection to a store node, the requests in flight on it, and the node's
 * health as this client sees it. Loop only.
 *
 * <p>A link becomes <i>suspect</i> when the node is silent, has no lease or drops the connection.
 * It is probed in the background until the node answers under a lease. It is then <i>held</i> for a
 * time that doubles with each quick relapse, so that a consistently slow node gets little traffic.
 */
public final class NodeLink {
  /** How fit a link is for a read, best first. */
  public static final int HEALTHY = 0;

  public static final int BACKING_OFF = 1;

  /** Healthy or held, but one of the call's earlier attempts used it without success. */
  public static final int TRIED = 2;

  public static final int SUSPECT = 3;
  static final int UNUSABLE = 4;

  private static final int COST_PER_READ = 64;
  private static final int COST_PER_BUFFERED_READ = COST_PER_READ / 4;
  private static final int RANK_COUNT = 16 * COST_PER_READ;
  private static final int FIRST_FRAME_COST = 2 * RANK_COUNT;
  private static final int OTHER_ZONE_COST = 4 * RANK_COUNT;

  /** Round trips below this cost nothing, so clients on a fast network keep to their ranks. */
  private static final long FREE_ROUND_TRIP_NANOS = 1_000_000L;

  private static final long ROUND_TRIP_NANOS_PER_COST = 500L;

  /** Limits the effect of one stall on the mean round trip. */
  private static final long MAX_ROUND_TRIP_NANOS = 20_000_000L;

  private static final long MIN_HOLD_NANOS = 5_000_000L;
  private static final long MAX_HOLD_NANOS = 2_000_000_000L;
  private static final long BACKOFF_RESET_NANOS = 100_000_000L;
  private static final long MIN_RECONNECT_NANOS = 20_000_000L;
  private static final long MAX_RECONNECT_NANOS = 500_000_000L;
  private static final long MIN_PROBE_INTERVAL_NANOS = 100_000_000L;
  private static final long MAX_PROBE_INTERVAL_NANOS = 4_000_000_000L;
  private static final long PROBE_TIMEOUT_NANOS = 3_000_000_000L;
  private static final long IDLE_TIMEOUT_NANOS = 60_000_000_000L;

  /** Receives what is not the reply to a {@link #sendRequest}. */
  public interface Listener {
    void onReadReply(NodeLink link, byte[] buffer, int offset, int length);

    void onUpdate(NodeLink link, ClientReply.Update update);

    /** Precedes {@link #onClosed} if a token or certificate was not accepted. */
    void onUnauthenticated(NodeLink link, String reason);

    void onClosed(NodeLink link, String reason);
  }

  private record PendingRequest(Consumer<ClientReply.Body> callback, EventLoop.Timer timer) {}

  public final Address address;

  /** Maintained by {@link ReadAttemptTable}. */
  public int inFlightReadCount;

  /** Whether the budget has paid for hedging every read that the current silence delays. */
  public boolean hedgesPrepaid;

  /** Scratch space of {@link ReaderSelector}. */
  public long coverRound;

  public int coverCount;

  private final ClientContext context;
  private final Network network;
  private final Listener listener;
  private final int rank;
  private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();

  private @Nullable Connection connection;
  private @Nullable Handler handler;
  private String closeReason = "not connected";
  private long nextRequestId = 1;
  private int baseCost;
  private long meanRoundTripNanos;
  private int roundTripCost;
  private int bufferedReadCount;
  private boolean live = true;
  private boolean suspect;
  private long probedAtNanos;
  private long probeIntervalNanos;
  private boolean probing;
  private int closeCount;
  private long reconnectAtNanos;
  private long holdNanos = MIN_HOLD_NANOS;
  private long heldUntilNanos;
  private long lastReceivedNanos;
  private long lastSentNanos;

  public NodeLink(Address address, ClientContext context, Network network, Listener listener) {
    this.address = address;
    this.context = context;
    this.network = network;
    this.listener = listener;
    rank = context.loop.getRandom().nextInt(RANK_COUNT);
    baseCost = rank;
    reconnectAtNanos = context.loop.getNanoTime() - MAX_HOLD_NANOS;
    heldUntilNanos = reconnectAtNanos;
    lastReceivedNanos = reconnectAtNanos;
    probedAtNanos = reconnectAtNanos;
  }

  public void applyNodeInfo(NodeInfo node) {
    String zone = context.options.zone();
    baseCost = rank + (zone == null || zone.equals(node.zone()) ? 0 : OTHER_ZONE_COST);
    live = node.live();
  }

  public void markRemoved() {
    live = false;
  }

  public boolean isLive() {
    return live;
  }

  /**
   * Orders equally fit links. The random rank keeps a lightly loaded client on the same nodes and
   * spreads different clients; reads in flight outweigh it once the client is busy, and so does a
   * round trip that is 0.5 ms longer. A frame that joins buffered ones needs no socket write of its
   * own.
   */
  public int getCost() {
    return baseCost
        + roundTripCost
        + (inFlightReadCount - bufferedReadCount) * COST_PER_READ
        + (bufferedReadCount == 0 ? FIRST_FRAME_COST : bufferedReadCount * COST_PER_BUFFERED_READ);
  }

  public void recordRoundTrip(long roundTripNanos) {
    setMeanRoundTrip(
        meanRoundTripNanos
            + ((Math.min(roundTripNanos, MAX_ROUND_TRIP_NANOS) - meanRoundTripNanos) >> 5));
  }

  private void setMeanRoundTrip(long nanos) {
    meanRoundTripNanos = nanos;
    roundTripCost = (int) (Math.max(0, nanos - FREE_ROUND_TRIP_NANOS) / ROUND_TRIP_NANOS_PER_COST);
  }

  public int getFitness(long nowNanos) {
    if (suspect) {
      return connection == null && nowNanos - reconnectAtNanos < 0 ? UNUSABLE : SUSPECT;
    }
    return nowNanos - heldUntilNanos < 0 ? BACKING_OFF : HEALTHY;
  }

  public boolean isSuspect() {
    return suspect;
  }

  public long getLastReceivedNanos() {
    return lastReceivedNanos;
  }

  /** Records that the node refused a read, and asks it when it serves again. */
  public void markRefusing(long nowNanos) {
    markSilent(nowNanos);
    if (connection != null) {
      sendProbe(nowNanos);
    }
  }

  /** Records that a read is late. Its reply serves as the probe, which spares a busy node one. */
  public void markSilent(long nowNanos) {
    if (!suspect) {
      suspect = true;
      boolean relapsed = nowNanos - heldUntilNanos < BACKOFF_RESET_NANOS;
      holdNanos = relapsed ? Math.min(MAX_HOLD_NANOS, 2 * holdNanos) : MIN_HOLD_NANOS;
    }
  }

  /** Records that the node answered under a lease. */
  public void markServing() {
    if (suspect) {
      suspect = false;
      hedgesPrepaid = false;
      closeCount = 0;
      probeIntervalNanos = 0;
      heldUntilNanos = lastReceivedNanos + holdNanos;
    }
  }

  /** Probes a suspect node and closes an idle connection. Returns whether the link is in use. */
  public boolean maintain(long nowNanos) {
    // The mean halves in about 90 s, so a node that was slow is tried again.
    setMeanRoundTrip(meanRoundTripNanos - (meanRoundTripNanos >> 8));
    if (suspect && live) {
      sendProbe(nowNanos);
    } else if (connection != null
        && pendingRequests.isEmpty()
        && inFlightReadCount == 0
        && nowNanos - lastSentNanos > IDLE_TIMEOUT_NANOS) {
      close("closed while idle");
    }
    return connection != null;
  }

  /** Sends one probe at a time, with back-off, because every client probes an overloaded node. */
  private void sendProbe(long nowNanos) {
    if (probing || nowNanos - probedAtNanos < probeIntervalNanos) {
      return;
    }
    probing = true;
    probeIntervalNanos =
        Math.min(
            MAX_PROBE_INTERVAL_NANOS, Math.max(MIN_PROBE_INTERVAL_NANOS, 3 * probeIntervalNanos));
    probedAtNanos = nowNanos;
    sendRequest(
        new ClientRequest.Ping(),
        PROBE_TIMEOUT_NANOS,
        reply -> {
          probing = false;
          // The handler has already counted a Pong as a sign of health.
          if (reply instanceof ClientReply.Failure failure
              && failure.code() == ErrorCode.TIMEOUT
              && context.loop.getNanoTime() - lastReceivedNanos >= PROBE_TIMEOUT_NANOS) {
            close(failure.message());
          }
        });
  }

  public void sendFrame(byte[] frame, int length, long nowNanos) {
    prepareSend(nowNanos).send(frame, 0, length);
  }

  /** Adds a frame that may wait for {@link #flushReads}. */
  public void bufferRead(byte[] frame, int length, long nowNanos) {
    bufferedReadCount++;
    prepareSend(nowNanos).buffer(frame, 0, length);
  }

  public boolean hasBufferedReads() {
    return bufferedReadCount > 0;
  }

  public void flushReads() {
    bufferedReadCount = 0;
    if (connection != null) {
      connection.flush();
    }
  }

  private Connection prepareSend(long nowNanos) {
    if (connection == null) {
      handler = new Handler();
      connection = network.connect(address, context.loop, handler);
    }
    lastSentNanos = nowNanos;
    return connection;
  }

  /**
   * Sends a request. {@code callback} runs once and never inline. A timeout reaches it as a TIMEOUT
   * failure and a closed connection as an UNAVAILABLE one. After the client closes it never runs.
   */
  public void sendRequest(
      ClientRequest.Body body, long timeoutNanos, Consumer<ClientReply.Body> callback) {
    if (context.isClosed()) {
      return;
    }
    long nowNanos = context.loop.getNanoTime();
    long requestId = nextRequestId++;
    Runnable expire;
    if (getFitness(nowNanos) == UNUSABLE) {
      timeoutNanos = 0;
      expire = () -> failRequest(requestId, ErrorCode.UNAVAILABLE, closeReason);
    } else {
      byte[] frame = ClientFrames.encodeRequest(new ClientRequest(requestId, body));
      sendFrame(frame, frame.length, nowNanos);
      long millis = timeoutNanos / 1_000_000;
      expire = () -> failRequest(requestId, ErrorCode.TIMEOUT, "no reply within " + millis + " ms");
    }
    pendingRequests.put(
        requestId, new PendingRequest(callback, context.loop.schedule(timeoutNanos, expire)));
  }

  private void failRequest(long requestId, ErrorCode code, String reason) {
    completeRequest(requestId, new ClientReply.Failure(code, describeFailure(reason), 0));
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

  public String describeFailure(String reason) {
    return "store node " + address + ": " + reason;
  }

  /** Closes the connection and fails everything in flight. The next send opens another. */
  public void close(String reason) {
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
    listener.onClosed(this, reason);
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
        listener.onReadReply(NodeLink.this, buffer, offset, length);
        return;
      }
      ClientReply reply = ClientFrames.decodeReply(buffer, offset, length);
      if (reply.requestId() == 0 && reply.body() instanceof ClientReply.Update update) {
        listener.onUpdate(NodeLink.this, update);
        return;
      }
      if (!(reply.body() instanceof ClientReply.Failure)) {
        markServing();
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
        suspect = true;
        String reason =
            Objects.requireNonNullElse(connection.getCloseReason(), "the connection closed");
        if (connection.isUnauthenticated()) {
          listener.onUnauthenticated(NodeLink.this, reason);
        }
        close(reason);
      }
    }
  }
}
