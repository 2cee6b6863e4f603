package dev.genlock.registry.ratis;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Asks other registry nodes for their reports, and keeps the recent answers. */
final class MemberProbe {
  private static final long REPORT_LIFETIME_NANOS = 2_000_000_000L;

  private final EventLoop loop;
  private final Network network;
  private final Map<Address, Peer> peers = new LinkedHashMap<>();

  MemberProbe(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /** Sends {@code ownReport} to each address that has answered the previous request. */
  void sendRequests(Collection<Address> addresses, MemberReport ownReport) {
    byte[] frame = ownReport.encodeFrame();
    addresses.forEach(address -> peers.computeIfAbsent(address, Peer::new).sendRequest(frame));
  }

  /** Returns the recent answers. Each was produced after this process started. */
  List<MemberReport> getReports() {
    List<MemberReport> reports = new ArrayList<>();
    for (Peer peer : peers.values()) {
      if (peer.report != null && loop.getNanoTime() - peer.lastReplyNanos < REPORT_LIFETIME_NANOS) {
        reports.add(peer.report);
      }
    }
    return reports;
  }

  void closeConnections() {
    peers.values().stream()
        .map(p -> p.connection)
        .filter(Objects::nonNull)
        .forEach(Connection::close);
    peers.clear();
  }

  private final class Peer implements FrameHandler {
    private final Address address;
    private @Nullable Connection connection;
    private @Nullable MemberReport report;
    private boolean awaitingReply;
    private long sentNanos;
    private long lastReplyNanos;

    Peer(Address address) {
      this.address = address;
    }

    void sendRequest(byte[] frame) {
      if (connection == null) {
        connection = network.connect(address, loop, this);
        awaitingReply = false;
      }
      if (!awaitingReply) {
        awaitingReply = true;
        sentNanos = loop.getNanoTime();
        connection.send(frame);
      } else if (loop.getNanoTime() - sentNanos > REPORT_LIFETIME_NANOS) {
        connection.close();
      }
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
      awaitingReply = false;
      lastReplyNanos = loop.getNanoTime();
      // A frame without a body means that the peer is still loading its log.
      report = length == 1 ? null : MemberReport.decodeFrame(buffer, offset, length);
    }

    @Override
    public void onClosed() {
      connection = null;
    }
  }
}
