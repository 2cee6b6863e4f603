package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import dev.genlock.store.lease.RegistrySession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages to other store nodes. The messages of all shards for one node in one loop pass
 * share a frame. A message that cannot be sent is dropped; its sender repeats it.
 */
public final class PeerLinks {
  private static final int FRAME_BYTES = 1 << 20;
  private static final long MAX_DEFERRAL_NANOS = 4_000_000;

  private final EventLoop loop;
  private final PeerConnections connections;
  private final RegistrySession session;
  private final ObjIntConsumer<String> onFrameSent;
  private final Map<String, Link> links = new HashMap<>();
  private final List<Link> dirtyLinks = new ArrayList<>();
  private final PeerFrames frames = new PeerFrames();

  /** {@code onFrameSent} receives the destination's node id and the length of each frame. */
  public PeerLinks(
      EventLoop loop,
      Network network,
      RegistrySession session,
      ObjIntConsumer<String> onFrameSent,
      BiConsumer<Roster.Reader, PeerMessage> receiver) {
    this.loop = loop;
    this.session = session;
    this.onFrameSent = onFrameSent;
    connections = new PeerConnections(loop, network, session, receiver);
  }

  /** Returns the handler of an accepted peer connection. */
  public FrameHandler createHandler(Connection connection) {
    return connections.accept(connection);
  }

  /** See {@link Connection#getNetworkDelayNanos}. */
  public long getNetworkDelayNanos(String nodeId) {
    Connection connection = connections.findOrOpen(nodeId);
    return connection == null ? Long.MAX_VALUE : connection.getNetworkDelayNanos();
  }

  public void send(String nodeId, PeerMessage message) {
    Link link = links.computeIfAbsent(nodeId, Link::new);
    link.queue.add(message);
    markUrgent(link);
  }

  /**
   * Like {@link #send}, but if this pass calls {@link #expectMessage} for the node, the message
   * waits for the next frame to it, for at most {@link #MAX_DEFERRAL_NANOS}.
   */
  void sendDeferrable(String nodeId, PeerMessage message) {
    Link link = links.computeIfAbsent(nodeId, Link::new);
    link.queue.add(message);
    markDirty(link);
  }

  /** Notes that a message for the node follows the next disk sync. */
  void expectMessage(String nodeId) {
    Link link = links.computeIfAbsent(nodeId, Link::new);
    link.expectsMessage = true;
    markDirty(link);
  }

  private void markUrgent(Link link) {
    link.urgent = true;
    markDirty(link);
  }

  private void markDirty(Link link) {
    if (!link.dirty) {
      link.dirty = true;
      if (dirtyLinks.isEmpty()) {
        loop.execute(this::flush);
      }
      dirtyLinks.add(link);
    }
  }

  private void flush() {
    for (Link link : dirtyLinks) {
      boolean defers = link.expectsMessage && !link.urgent;
      link.dirty = false;
      link.urgent = false;
      link.expectsMessage = false;
      if (link.queue.isEmpty()) {
        continue;
      }
      if (!defers) {
        sendQueue(link);
      } else if (link.deferralTimer == null) {
        link.deferralTimer = loop.schedule(MAX_DEFERRAL_NANOS, () -> markUrgent(link));
      }
    }
    dirtyLinks.clear();
  }

  private void sendQueue(Link link) {
    if (link.deferralTimer != null) {
      link.deferralTimer.cancel();
      link.deferralTimer = null;
    }
    Connection connection = connections.findOrOpen(link.nodeId);
    for (int next = 0; connection != null && next < link.queue.size(); ) {
      frames.beginFrame(session.getClusterId(), session.getSelf());
      while (next < link.queue.size() && frames.getFrameLength() < FRAME_BYTES) {
        frames.add(link.queue.get(next++));
      }
      onFrameSent.accept(link.nodeId, frames.getFrameLength());
      frames.sendFrame(connection);
    }
    link.queue.clear();
  }

  private final class Link {
    private final String nodeId;
    private final List<PeerMessage> queue = new ArrayList<>();
    private EventLoop.@Nullable Timer deferralTimer;
    private boolean dirty;
    private boolean urgent;
    private boolean expectsMessage;

    Link(String nodeId) {
      this.nodeId = nodeId;
    }
  }
}
