package dev.genlock.store.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.replication.PeerMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the requests of clients that cannot reach a primary on to it, over the peer links. The
 * primary checks and fences them like any other, and clients repeat what is lost. Node loop only.
 */
public final class RequestProxy {
  /** The limit on the cost of the unanswered requests, which share connections with replication. */
  private static final long MAX_PENDING_BYTES = ClientConnection.MAX_QUEUED_BYTES / 2;

  /** The longest time for which a client waits for one attempt of a write. */
  private static final long TIMEOUT_NANOS = 15_000_000_000L;

  private record PendingRequest(
      Roster.Reader destination,
      long costBytes,
      long sentNanos,
      Consumer<ClientReply.Body> reply) {}

  private final EventLoop loop;
  private final RegistrySession session;
  private final BiConsumer<String, PeerMessage> sendToPeer;
  private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
  private long pendingBytes;
  private long nextRequestId = 1;

  public RequestProxy(
      EventLoop loop, RegistrySession session, BiConsumer<String, PeerMessage> sendToPeer) {
    this.loop = loop;
    this.session = session;
    this.sendToPeer = sendToPeer;
  }

  /** Sends {@code body}, which must be authorized, or throws. {@code reply} runs once. */
  void sendRequest(
      String destinationId, ClientRequest.Body body, Consumer<ClientReply.Body> reply) {

    Roster.Reader destination = findLiveProcess(destinationId);
    if (destination == null) {
      throw new GenlockException(
          ErrorCode.NOT_PRIMARY,
          "node " + GenlockException.formatValue(destinationId) + " is not live");
    }
    long requestId = nextRequestId++;
    byte[] frame = ClientFrames.encodeRequest(new ClientRequest(requestId, body));
    long costBytes = frame.length + ClientConnection.estimateCostBytes(body);
    if (pendingBytes + costBytes > MAX_PENDING_BYTES) {
      throw new GenlockException(
          ErrorCode.OVERLOADED,
          "the client cannot reach node %s, and node %s passes on at most %d bytes at once"
              .formatted(destinationId, session.getSelf().nodeId(), MAX_PENDING_BYTES));
    }
    pendingBytes += costBytes;
    pendingRequests.put(
        requestId, new PendingRequest(destination, costBytes, loop.getNanoTime(), reply));
    sendToPeer.accept(destinationId, new PeerMessage.ProxyRequest(frame));
  }

  public void handleReply(PeerMessage.ProxyReply message) {
    // Each process numbers its requests from 1.
    if (message.incarnation() == session.getSelf().incarnation()) {
      ClientReply reply = ClientFrames.decodeReply(message.frame(), 0, message.frame().length);
      completeRequest(reply.requestId(), reply.body());
    }
  }

  /** Fails the requests that have timed out, or whose destination has failed or restarted. */
  public void tick() {
    for (long requestId : List.copyOf(pendingRequests.keySet())) {
      PendingRequest request = Objects.requireNonNull(pendingRequests.get(requestId));
      String destinationId = request.destination.nodeId();
      if (loop.getNanoTime() - request.sentNanos > TIMEOUT_NANOS
          || !request.destination.equals(findLiveProcess(destinationId))) {
        String message =
            "node %s answers neither the client nor node %s"
                .formatted(destinationId, session.getSelf().nodeId());
        completeRequest(
            requestId,
            new ClientReply.Failure(ErrorCode.UNAVAILABLE, message, session.getImage().epoch()));
      }
    }
  }

  private void completeRequest(long requestId, ClientReply.Body reply) {
    PendingRequest request = pendingRequests.remove(requestId);
    if (request != null) {
      pendingBytes -= request.costBytes;
      request.reply.accept(reply);
    }
  }

  private Roster.@Nullable Reader findLiveProcess(String nodeId) {
    NodeInfo node = session.getImage().nodes().get(nodeId);
    return node == null || !node.live() ? null : new Roster.Reader(nodeId, node.incarnation());
  }
}
