package dev.genlock.store.replication;

import dev.genlock.core.image.NodeInfo;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import dev.genlock.store.lease.RegistrySession;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The node's connections to other store nodes.
 *
 * <p>Two nodes share one connection, so that replies carry TCP's acknowledgements, which would
 * otherwise double the packets. The node with the smaller id opens it, and offers it with a frame
 * that has no messages. The other node uses a connection of its own while it has no offer.
 */
final class PeerConnections {
  private static final long RECONNECT_DELAY_NANOS = 50_000_000;

  private final EventLoop loop;
  private final Network network;
  private final RegistrySession session;
  private final Consumer<PeerFrames.Frame> receiver;
  private final Map<String, Channel> outboundChannels = new HashMap<>();
  private final Map<String, Channel> offeredChannels = new HashMap<>();

  PeerConnections(
      EventLoop loop,
      Network network,
      RegistrySession session,
      Consumer<PeerFrames.Frame> receiver) {
    this.loop = loop;
    this.network = network;
    this.session = session;
    this.receiver = receiver;
  }

  FrameHandler accept(Connection connection) {
    return new Channel(connection);
  }

  /** Returns null if the node is unknown, or if a connection to it has only just failed. */
  @Nullable Connection findOrOpen(String nodeId) {
    NodeInfo node = session.getImage().nodes().get(nodeId);
    if (node == null) {
      return null;
    }
    Channel offered = offeredChannels.get(nodeId);
    if (offered != null
        && offered.incarnation == node.incarnation()
        && offered.offeredClusterId.equals(session.getClusterId())) {
      return offered.connection;
    }
    Channel outbound = outboundChannels.get(nodeId);
    if (outbound != null && outbound.incarnation == node.incarnation()) {
      if (!outbound.closed) {
        return outbound.connection;
      }
      if (loop.getNanoTime() - outbound.openedNanos < RECONNECT_DELAY_NANOS) {
        return null;
      }
    } else if (outbound != null) {
      outbound.connection.close();
    }
    return openConnection(node);
  }

  private Connection openConnection(NodeInfo node) {
    Channel channel = new Channel(node);
    outboundChannels.put(node.id(), channel);
    if (session.getSelf().nodeId().compareTo(node.id()) < 0) {
      PeerFrames offer = new PeerFrames();
      offer.beginFrame(session.getClusterId(), session.getSelf());
      offer.sendFrame(channel.connection);
    }
    return channel.connection;
  }

  /** One connection with one process. */
  private final class Channel implements FrameHandler {
    private final long openedNanos = loop.getNanoTime();
    private final Connection connection;
    private String offeredClusterId = "";
    private long incarnation;
    private boolean closed;

    Channel(Connection accepted) {
      connection = accepted;
    }

    Channel(NodeInfo node) {
      incarnation = node.incarnation();
      connection = network.connect(node.peerAddress(), loop, this);
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
      PeerFrames.Frame frame = PeerFrames.decode(buffer, offset, length);
      if (frame.messages().isEmpty()) {
        acceptOffer(frame);
      } else if (frame.clusterId().equals(session.getClusterId())) {
        // A failure of the receiver must stop the node, not only close this connection.
        loop.execute(() -> receiver.accept(frame));
      }
    }

    /** An offer may precede this node's registration, so its cluster id is checked at each use. */
    private void acceptOffer(PeerFrames.Frame frame) {
      offeredClusterId = frame.clusterId();
      incarnation = frame.sender().incarnation();
      offeredChannels.put(frame.sender().nodeId(), this);
    }

    @Override
    public void onClosed() {
      closed = true;
      offeredChannels.values().remove(this);
    }
  }
}
