package dev.genlock.registry.node;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import dev.genlock.registry.consensus.ConsensusLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The registry's voters, and the capabilities that each has reported to this node. */
final class VoterDirectory {
  private static final long POLL_INTERVAL_NANOS = 1_000_000_000L;
  private static final long REPORT_TIMEOUT_NANOS = 3 * POLL_INTERVAL_NANOS;

  private final EventLoop loop;
  private final Network network;
  private final ConsensusLog log;
  private final RegistryNodeSettings settings;
  private final Map<Address, Peer> peers = new HashMap<>();

  VoterDirectory(EventLoop loop, Network network, ConsensusLog log, RegistryNodeSettings settings) {
    this.loop = loop;
    this.network = network;
    this.log = log;
    this.settings = settings;
  }

  List<Address> listVoters() {
    return Objects.requireNonNullElse(log.getVoterAddresses(), settings.registryAddresses());
  }

  /** Returns the voters that stay behind the leader, except those known to be unreachable. */
  List<Address> listLaggingVoters() {
    return log.listLaggingVoters().stream()
        .filter(address -> !Boolean.FALSE.equals(findReachability(address)))
        .toList();
  }

  /** Polls the other voters now, and then periodically. */
  void pollVoters() {
    loop.schedule(POLL_INTERVAL_NANOS, this::pollVoters);
    for (Address address : listVoters()) {
      if (settings.registryAddresses().contains(address) && !address.equals(settings.address())) {
        peers.computeIfAbsent(address, Peer::new).poll();
      }
    }
  }

  /** Returns null for a voter that this node does not poll. */
  @Nullable Boolean findReachability(Address address) {
    return (address.equals(settings.address()) || peers.containsKey(address))
        ? findCapabilities(address) != null
        : null;
  }

  /** Returns null unless the voter has answered recently, on a connection that is still open. */
  @Nullable NodeCapabilities findCapabilities(Address address) {
    if (address.equals(settings.address())) {
      return settings.capabilities();
    }
    Peer peer = peers.get(address);
    return peer == null || peer.isSilent() ? null : peer.capabilities;
  }

  private final class Peer implements FrameHandler {
    private final Address address;
    private @Nullable Connection connection;
    private @Nullable NodeCapabilities capabilities;
    private long silentSinceNanos;

    Peer(Address address) {
      this.address = address;
    }

    void poll() {
      if (connection == null) {
        connection = network.connect(address, loop, this);
        silentSinceNanos = loop.getNanoTime();
      }
      if (isSilent()) {
        connection.close();
      } else {
        connection.send(MessageCodec.encodeFrame(new NodeMessage.CapabilitiesQuery()));
      }
    }

    private boolean isSilent() {
      return loop.getNanoTime() - silentSinceNanos > REPORT_TIMEOUT_NANOS;
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
      if (MessageCodec.decodeFrame(buffer, offset, length, RegistryMessage.class)
          instanceof RegistryMessage.CapabilitiesReport report) {
        capabilities = report.capabilities();
        silentSinceNanos = loop.getNanoTime();
      }
    }

    @Override
    public void onClosed() {
      connection = null;
      capabilities = null;
    }
  }
}
