package dev.genlock.store.lease;

import dev.genlock.core.image.Address;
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
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Finds the registry leader. It follows redirections and tries the next address when the current
 * one is silent. Earlier connections stay open, so the answers of a leader that is only slow still
 * arrive. Administrative calls have a connection of their own, where their size delays no lease.
 */
final class RegistryConnections {
  private static final long SILENCE_NANOS = 450_000_000;
  private static final long ABANDON_NANOS = 10_000_000_000L;

  private final EventLoop loop;
  private final Network network;
  private final List<Address> addresses;
  private final Listener listener;
  private final Map<Address, Channel> channels = new LinkedHashMap<>();
  private final Map<Address, Channel> adminChannels = new LinkedHashMap<>();

  /** The configured addresses, and the voters that a leader has announced. */
  private List<Address> candidates;

  private Address current;
  private int nextAddressIndex;

  /** Receives the leader's messages. */
  interface Listener {
    void onMessage(Address sender, RegistryMessage message);

    /** No further answer will come from {@code address} for what was sent to it. */
    void onLost(Address address);
  }

  RegistryConnections(EventLoop loop, Network network, List<Address> addresses, Listener listener) {
    this.loop = loop;
    this.network = network;
    this.addresses = addresses;
    this.listener = listener;
    candidates = addresses;
    current = addresses.getFirst();
  }

  /** Sends to the presumed leader, and returns its address. */
  Address send(NodeMessage message) {
    sendTo(current, message);
    return current;
  }

  /** Sends a request that the leader answers promptly, so that silence reveals a failure. */
  void sendHeartbeat(NodeMessage message) {
    Channel channel = channels.get(current);
    long now = loop.getNanoTime();
    if (channel != null && channel.waiting && now - channel.selectedNanos > SILENCE_NANOS) {
      if (now - channel.waitingSinceNanos > ABANDON_NANOS) {
        channel.connection.close();
      }
      selectNextAddress();
    }
    send(message);
    channel = Objects.requireNonNull(channels.get(current));
    if (!channel.waiting) {
      channel.waiting = true;
      channel.waitingSinceNanos = now;
      channel.selectedNanos = now;
    }
  }

  void sendTo(Address address, NodeMessage message) {
    sendOn(channels, address, message);
  }

  /** Sends to the presumed leader, and returns its address. */
  Address sendAdminCall(NodeMessage.AdminCall call) {
    sendOn(adminChannels, current, call);
    return current;
  }

  private void sendOn(Map<Address, Channel> pool, Address address, NodeMessage message) {
    pool.computeIfAbsent(address, _ -> new Channel(address))
        .connection
        .send(MessageCodec.encodeFrame(message));
  }

  private void selectNextAddress() {
    Address next = candidates.get(nextAddressIndex++ % candidates.size());
    select(next.equals(current) ? candidates.get(nextAddressIndex++ % candidates.size()) : next);
  }

  private void select(Address address) {
    current = address;
    Channel channel = channels.get(address);
    if (channel != null) {
      channel.selectedNanos = loop.getNanoTime();
    }
  }

  private final class Channel implements FrameHandler {
    private final Address address;
    private final Connection connection;
    private boolean waiting;
    private long waitingSinceNanos;
    private long selectedNanos;

    Channel(Address address) {
      this.address = address;
      connection = network.connect(address, loop, this);
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
      RegistryMessage message =
          MessageCodec.decodeFrame(buffer, offset, length, RegistryMessage.class);
      // A failure of the listener must stop the node, not only close this connection.
      loop.execute(() -> handleMessage(message));
    }

    private void handleMessage(RegistryMessage message) {
      if (message instanceof RegistryMessage.Voters voters) {
        candidates =
            Stream.concat(addresses.stream(), voters.addresses().stream()).distinct().toList();
        return;
      }
      // A node sends these messages even if it cannot lead.
      waiting &=
          message instanceof RegistryMessage.ClockReply
              || message instanceof RegistryMessage.WallTimeQuery
              || message instanceof RegistryMessage.StatusRequest;
      if (!(message instanceof RegistryMessage.NotLeader redirection)) {
        if (message instanceof RegistryMessage.LeaseGrant
            || message instanceof RegistryMessage.Registered) {
          current = address;
        }
        listener.onMessage(address, message);
        return;
      }
      if (address.equals(current)) {
        Address leader = redirection.leader();
        if (leader == null) {
          selectNextAddress();
        } else {
          select(leader);
        }
      }
      listener.onLost(address);
    }

    @Override
    public void onClosed() {
      if (!adminChannels.remove(address, this)) {
        channels.remove(address);
        Channel adminChannel = adminChannels.get(address);
        if (adminChannel != null) {
          adminChannel.connection.close();
        }
        if (address.equals(current)) {
          selectNextAddress();
        }
      }
      listener.onLost(address);
    }
  }
}
