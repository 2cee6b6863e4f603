package dev.genlock.store.lease;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.DelegateTerm;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections on which this process queries others for leases. They carry no replication, which
 * could delay a grant. Those to the delegates are opened in advance, so that an election does not
 * start a TLS handshake of every node with them.
 */
final class DelegateConnections {
  private final EventLoop loop;
  private final Network network;
  private final Supplier<ClusterImage> getImage;
  private final BiConsumer<Roster.Reader, RegistryMessage> listener;
  private final Map<Roster.Reader, Channel> channels = new LinkedHashMap<>();

  DelegateConnections(
      EventLoop loop,
      Network network,
      Supplier<ClusterImage> getImage,
      BiConsumer<Roster.Reader, RegistryMessage> listener) {
    this.loop = loop;
    this.network = network;
    this.getImage = getImage;
    this.listener = listener;
  }

  /**
   * Opens a connection to each delegate other than {@code self} that has none. Closes each
   * connection that has been inactive for {@link LeaseTimes#LEASE_NANOS}, if it awaits a reply or
   * its process is no longer a delegate.
   */
  void refreshConnections(Roster.Reader self) {
    DelegateTerm term = getImage.get().getDelegateTerm();
    for (Channel channel : List.copyOf(channels.values())) {
      if (loop.getNanoTime() - channel.activeNanos > LeaseTimes.LEASE_NANOS
          && (channel.isAwaitingReply || !term.hasMember(channel.process))) {
        channels.remove(channel.process);
        channel.connection.close();
      }
    }
    for (DelegateTerm.Member member : term.members()) {
      if (!member.toProcess().equals(self)) {
        findOrOpen(member.toProcess());
      }
    }
  }

  void send(Roster.Reader process, NodeMessage message) {
    Channel channel = findOrOpen(process);
    if (channel != null) {
      if (!channel.isAwaitingReply) {
        channel.isAwaitingReply = true;
        channel.activeNanos = loop.getNanoTime();
      }
      channel.connection.send(MessageCodec.encodeFrame(message));
    }
  }

  /** Returns null if the node of {@code process} is unknown, or has a later process. */
  private @Nullable Channel findOrOpen(Roster.Reader process) {
    NodeInfo node = getImage.get().nodes().get(process.nodeId());
    return node == null || node.incarnation() > process.incarnation()
        ? null
        : channels.computeIfAbsent(process, _ -> new Channel(process, node));
  }

  private final class Channel implements FrameHandler {
    private final Roster.Reader process;
    private final Connection connection;
    private boolean isAwaitingReply;

    /** The time of the first unanswered message, or else of the last reply. */
    private long activeNanos = loop.getNanoTime();

    Channel(Roster.Reader process, NodeInfo node) {
      this.process = process;
      connection = network.connect(node.peerAddress(), loop, this);
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
      RegistryMessage message =
          MessageCodec.decodeFrame(buffer, offset, length, RegistryMessage.class);
      isAwaitingReply = false;
      activeNanos = loop.getNanoTime();
      // A failure of the listener must stop the node, not only close this connection.
      loop.execute(() -> listener.accept(process, message));
    }

    @Override
    public void onClosed() {
      channels.remove(process, this);
    }
  }
}
