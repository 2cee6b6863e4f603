package dev.genlock.store.serving;

import dev.genlock.core.image.Roster;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.store.replication.PeerLinks;
import dev.genlock.store.replication.PeerMessage;
import java.util.Arrays;

/** Presents one request of another node's {@link RequestProxy} as that of a client. */
public final class ProxiedConnection implements Connection {
  private final EventLoop loop;
  private final PeerLinks links;
  private final Roster.Reader proxy;

  private ProxiedConnection(EventLoop loop, PeerLinks links, Roster.Reader proxy) {
    this.loop = loop;
    this.links = links;
    this.proxy = proxy;
  }

  /** Must be called on the node loop. */
  public static void answerRequest(
      ClientService service, PeerLinks links, Roster.Reader proxy, byte[] frame) {
    FrameHandler handler = service.accept(new ProxiedConnection(service.loop, links, proxy));
    handler.onFrame(frame, 0, frame.length);
    handler.onBatchEnd();
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public void send(byte[] frame, int offset, int length) {
    links.send(
        proxy.nodeId(),
        new PeerMessage.ProxyReply(
            proxy.incarnation(), Arrays.copyOfRange(frame, offset, offset + length)));
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void close() {}
}
