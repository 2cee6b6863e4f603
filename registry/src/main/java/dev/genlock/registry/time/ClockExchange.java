package dev.genlock.registry.time;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.protocol.transport.Network;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the clocks of the other registry nodes into a {@link ClusterClock}, and answers their
 * requests. A frame is its type, a version and the requester's send time. A reply adds the
 * responder's monotonic time, wall time and cluster time.
 */
public final class ClockExchange {
  private static final Logger LOG = LoggerFactory.getLogger(ClockExchange.class);

  private static final long INTERVAL_NANOS = 250_000_000L;
  private static final long REPLY_TIMEOUT_NANOS = 3_000_000_000L;
  private static final long WARNING_INTERVAL_NANOS = 10_000_000_000L;
  private static final long WARNING_SKEW_MICROS = 250_000;
  private static final byte VERSION = 2;
  private static final int REQUEST_BYTES = 2 + Long.BYTES;
  private static final int REPLY_BYTES = REQUEST_BYTES + 3 * Long.BYTES;

  private final EventLoop loop;
  private final Network network;
  private final ClusterClock clock;
  private final List<Peer> peers;
  private long warnedNanos;

  public ClockExchange(EventLoop loop, Network network, ClusterClock clock, List<Address> peers) {
    this.loop = loop;
    this.network = network;
    this.clock = clock;
    this.peers = peers.stream().map(Peer::new).toList();
    this.warnedNanos = loop.getNanoTime();
  }

  /** Polls the peers now, and then periodically. */
  public void pollPeers() {
    peers.forEach(Peer::poll);
    clock.adjust();
    warnOfSkew();
    loop.schedule(INTERVAL_NANOS, this::pollPeers);
  }

  /** Answers a frame of type {@link FrameType#REGISTRY_CLOCK}. */
  public void answerRequest(Connection connection, byte[] buffer, int offset, int length) {
    checkFrame(buffer, offset, length, REQUEST_BYTES);
    connection.send(
        ByteBuffer.allocate(REPLY_BYTES)
            .put(buffer, offset, length)
            .putLong(loop.getNanoTime())
            .putLong(loop.getWallTimeMicros())
            .putLong(clock.getTimeMicros())
            .array());
  }

  private static void checkFrame(byte[] buffer, int offset, int length, int expectedLength) {
    if (length != expectedLength
        || buffer[offset] != FrameType.REGISTRY_CLOCK
        || buffer[offset + 1] != VERSION) {
      throw GenlockException.invalidArgument(
          "expected a clock frame of version %d and %d bytes, but received %d bytes"
              .formatted(VERSION, expectedLength, length));
    }
  }

  private void warnOfSkew() {
    if (loop.getNanoTime() - warnedNanos < WARNING_INTERVAL_NANOS) {
      return;
    }
    long skewMicros = loop.getWallTimeMicros() - clock.getTimeMicros();
    if (clock.isKnown() && Math.abs(skewMicros) <= WARNING_SKEW_MICROS) {
      return;
    }
    warnedNanos = loop.getNanoTime();
    String startWait = clock.isKnown() ? null : clock.describeStartWait();
    if (startWait != null) {
      LOG.warn("Cluster time is unknown: no other machine confirms this clock; {}", startWait);
    } else if (!clock.isKnown()) {
      LOG.warn(
          "Cluster time is unknown: it needs the clocks of three machines, or of two registry or"
              + " store nodes that agree. Start a store node, on a second machine if the cluster"
              + " has one, or correct the clocks");
    } else if (clock.hasUnconfirmedStep()) {
      LOG.warn(
          "The wall clock has stepped {} s ahead, and no other machine confirms it, so this node"
              + " commits nothing. Correct the clock; if it is right, stop all registry nodes and"
              + " start them again",
          skewMicros / 1_000_000);
    } else {
      LOG.warn(
          "The wall clock of this machine differs from cluster time by {} ms", skewMicros / 1000);
    }
  }

  /** Another registry node, with at most one open connection. */
  private final class Peer implements FrameHandler {
    private final Address address;
    private @Nullable Connection connection;
    private long lastReplyNanos;

    Peer(Address address) {
      this.address = address;
    }

    void poll() {
      long nowNanos = loop.getNanoTime();
      if (connection == null) {
        connection = network.connect(address, loop, this);
        lastReplyNanos = nowNanos;
      }
      if (nowNanos - lastReplyNanos > REPLY_TIMEOUT_NANOS) {
        connection.close();
        return;
      }
      ByteBuffer request = ByteBuffer.allocate(REQUEST_BYTES);
      connection.send(request.put(FrameType.REGISTRY_CLOCK).put(VERSION).putLong(nowNanos).array());
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
      checkFrame(buffer, offset, length, REPLY_BYTES);
      lastReplyNanos = loop.getNanoTime();
      ByteBuffer reply = ByteBuffer.wrap(buffer, offset + 2, length - 2);
      clock.recordReading(
          address.toString(), reply.getLong(), reply.getLong(), reply.getLong(), reply.getLong());
      clock.adjust();
    }

    @Override
    public void onClosed() {
      connection = null;
    }
  }
}
