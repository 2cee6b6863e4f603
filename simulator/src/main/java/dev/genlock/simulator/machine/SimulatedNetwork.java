package dev.genlock.simulator.machine;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Owns the listeners, the connections and the faults between hosts. Without faults a connection
 * behaves like TCP. With them, frames are also lost, duplicated and reordered, which is more than
 * TCP does and what {@link Connection} tells its users to tolerate.
 */
public final class SimulatedNetwork {
  private static final long CONNECT_TIMEOUT_NANOS = 1_000_000_000L;
  private static final long RETRANSMISSION_TIMEOUT_NANOS = 200_000_000L;

  final Scheduler scheduler;
  final RandomGenerator random;
  private final long maxLatencyNanos;
  private final Map<Address, Binding> bindings = new HashMap<>();
  private final Map<String, SimulatedHost> hosts = new HashMap<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private final List<Cut> cuts = new ArrayList<>();
  private final Set<Address> blockedAddresses = new HashSet<>();
  private final List<Slowdown> slowdowns = new ArrayList<>();
  private final Map<SimulatedHost, CappedLink> cappedLinks = new HashMap<>();
  private final Map<Address, CappedLink> cappedIncomingLinks = new HashMap<>();
  private final Map<SimulatedHost, Double> retransmissionRates = new HashMap<>();
  private Conditions conditions = Conditions.HEALTHY;
  private Function<byte[], String> describeFrame = frame -> frame.length + " bytes";

  /** The probabilities of faults for each frame, and the limit on the extra delay. */
  public record Conditions(
      double lossRate, double duplicationRate, double delayRate, long maxDelayNanos) {
    public static final Conditions HEALTHY = new Conditions(0, 0, 0, 1);
  }

  /**
   * Blocks one direction between two hosts.
   *
   * @param retransmits whether blocked frames arrive after {@code endNanos} or are lost
   */
  private record Cut(SimulatedHost from, SimulatedHost to, long endNanos, boolean retransmits) {}

  private record Slowdown(SimulatedHost from, SimulatedHost to, long latencyNanos) {}

  private record CappedLink(long bytesPerSecond, long busyUntilNanos) {}

  private static final class Binding {
    final List<EventLoop> loops;
    final Function<Connection, FrameHandler> createHandler;
    final List<SimulatedConnection> accepted = new ArrayList<>();

    Binding(List<EventLoop> loops, Function<Connection, FrameHandler> createHandler) {
      this.loops = loops;
      this.createHandler = createHandler;
    }
  }

  public SimulatedNetwork(Scheduler scheduler, long maxLatencyNanos) {
    this.scheduler = scheduler;
    this.random = scheduler.splitRandom();
    this.maxLatencyNanos = maxLatencyNanos;
  }

  /** Creates a host whose name is the host part of its addresses. */
  public SimulatedHost createHost(String name) {
    SimulatedHost host = new SimulatedHost(scheduler, name);
    hosts.put(name, host);
    return host;
  }

  /** Returns the network as {@code process} sees it. */
  public Network attach(SimulatedProcess process) {
    process.addStopAction(
        () ->
            List.copyOf(connections).stream()
                .filter(connection -> connection.loop.process == process)
                .forEach(SimulatedConnection::close));
    return new Network() {
      @Override
      public Connection connect(Address address, EventLoop loop, FrameHandler handler) {
        return openConnection(address, (SimulatedLoop) loop, handler);
      }

      @Override
      public Listener listen(
          Address address, List<EventLoop> loops, Function<Connection, FrameHandler> factory) {
        Binding binding = new Binding(loops, factory);
        bindings.put(address, binding);
        process.addStopAction(() -> bindings.remove(address, binding));
        return () -> {
          bindings.remove(address, binding);
          binding.accepted.forEach(SimulatedConnection::close);
        };
      }
    };
  }

  public void setConditions(Conditions newConditions) {
    conditions = newConditions;
  }

  /** Sets how a trace shows frames. */
  public void setFrameFormatter(Function<byte[], String> formatter) {
    describeFrame = formatter;
  }

  /** Blocks what {@code from} sends to {@code to}. */
  public void cut(SimulatedHost from, SimulatedHost to, long durationNanos, boolean retransmits) {
    Cut cut = new Cut(from, to, scheduler.getNowNanos() + durationNanos, retransmits);
    cuts.add(cut);
    scheduler.schedule(durationNanos, () -> cuts.remove(cut));
  }

  /** Drops the packets of every connection to one port. Its host can still connect. */
  public void blockPort(Address address) {
    blockedAddresses.add(address);
  }

  public void unblockPort(Address address) {
    blockedAddresses.remove(address);
  }

  /** Adds latency to what {@code from} sends to {@code to}. */
  public void slowDown(
      SimulatedHost from, SimulatedHost to, long durationNanos, long latencyNanos) {
    Slowdown slowdown = new Slowdown(from, to, latencyNanos);
    slowdowns.add(slowdown);
    scheduler.schedule(durationNanos, () -> slowdowns.remove(slowdown));
  }

  /** Loses a share of the packets that {@code host} sends, which TCP repeats after its timeout. */
  public void losePackets(SimulatedHost host, double lossRate) {
    retransmissionRates.put(host, lossRate);
  }

  /** Makes all frames that {@code host} sends pass through one unbounded FIFO queue. */
  public void capLink(SimulatedHost host, long bytesPerSecond) {
    cappedLinks.put(host, new CappedLink(bytesPerSecond, scheduler.getNowNanos()));
  }

  /** Like {@link #capLink}, for the frames that the listener at {@code address} receives. */
  public void capIncomingLink(Address address, long bytesPerSecond) {
    cappedIncomingLinks.put(address, new CappedLink(bytesPerSecond, scheduler.getNowNanos()));
  }

  /** Returns whether frames from {@code from} reach {@code to} now. */
  public boolean isReachable(SimulatedHost from, SimulatedHost to) {
    return findCut(from, to) == null;
  }

  /** Closes each connection with the given probability. The other end learns it later. */
  public void resetConnections(double probability) {
    for (SimulatedConnection connection : List.copyOf(connections)) {
      if (random.nextDouble() < probability) {
        connection.close();
      }
    }
  }

  public long drawLatencyNanos() {
    return random.nextLong(maxLatencyNanos / 10, maxLatencyNanos);
  }

  private SimulatedConnection openConnection(
      Address address, SimulatedLoop loop, FrameHandler handler) {
    SimulatedConnection client = new SimulatedConnection(this, loop, address);
    client.setHandler(handler);
    if (loop.process.isRunning()) {
      connections.add(client);
      scheduler.schedule(2 * drawLatencyNanos(), () -> acceptConnection(address, client));
    }
    return client;
  }

  private void acceptConnection(Address address, SimulatedConnection client) {
    SimulatedHost host = hosts.get(address.host());
    Binding binding = bindings.get(address);
    if (client.isClosed()) {
      return;
    }
    if (host == null
        || !host.isPowered()
        || blockedAddresses.contains(address)
        || !isReachable(client.getHost(), host)
        || !isReachable(host, client.getHost())) {
      scheduler.schedule(CONNECT_TIMEOUT_NANOS, client::close);
    } else if (binding == null) {
      client.close();
    } else {
      SimulatedLoop loop = (SimulatedLoop) binding.loops.get(random.nextInt(binding.loops.size()));
      SimulatedConnection server = new SimulatedConnection(this, loop, address);
      connections.add(server);
      binding.accepted.add(server);
      loop.submitIoEvent(() -> server.setHandler(binding.createHandler.apply(server)));
      server.establish(client);
      client.establish(server);
    }
  }

  void transmitFrame(SimulatedConnection from, SimulatedConnection to, byte[] frame) {
    Cut cut = findCut(from.getHost(), to.getHost());
    boolean lost =
        blockedAddresses.contains(from.address)
            || (cut != null && !cut.retransmits)
            || random.nextDouble() < conditions.lossRate;
    if (scheduler.isTracing()) {
      String action = (lost ? "-x " : "-> ") + to.getHost().getName() + " ";
      scheduler.trace(from.getHost().getName(), () -> action + describeFrame.apply(frame));
    }
    if (lost) {
      return;
    }
    long latencyNanos =
        getBlockedNanos(cut)
            + reserveLinkNanos(cappedLinks, from.getHost(), frame.length)
            + drawLatencyNanos();
    if (to.getHost().getName().equals(from.address.host())) {
      latencyNanos += reserveLinkNanos(cappedIncomingLinks, from.address, frame.length);
    }
    for (Slowdown slowdown : slowdowns) {
      if (slowdown.from == from.getHost() && slowdown.to == to.getHost()) {
        latencyNanos += slowdown.latencyNanos;
      }
    }
    Double retransmissionRate = retransmissionRates.get(from.getHost());
    if (retransmissionRate != null && random.nextDouble() < retransmissionRate) {
      latencyNanos += RETRANSMISSION_TIMEOUT_NANOS;
    }
    long delayNanos = from.reserveDelayNanos(latencyNanos);
    if (random.nextDouble() < conditions.duplicationRate) {
      deliverFrame(from, to, frame, delayNanos + random.nextLong(conditions.maxDelayNanos));
    }
    if (random.nextDouble() < conditions.delayRate) {
      delayNanos += random.nextLong(conditions.maxDelayNanos);
    }
    deliverFrame(from, to, frame, delayNanos);
  }

  private <K> long reserveLinkNanos(Map<K, CappedLink> links, K key, int byteCount) {
    CappedLink link = links.get(key);
    if (link == null) {
      return 0;
    }
    long endNanos =
        Math.max(link.busyUntilNanos, scheduler.getNowNanos())
            + byteCount * 1_000_000_000L / link.bytesPerSecond;
    links.put(key, new CappedLink(link.bytesPerSecond, endNanos));
    return endNanos - scheduler.getNowNanos();
  }

  private void deliverFrame(
      SimulatedConnection from, SimulatedConnection to, byte[] frame, long delayNanos) {
    from.inFlightFrameCount++;
    scheduler.schedule(
        delayNanos,
        () -> {
          from.inFlightFrameCount--;
          if (to.isClosed()) {
            transmitClose(to, from);
          } else {
            to.receive(frame);
          }
        });
  }

  /** Tells the other end of a closed connection, unless a fault loses that too. */
  void transmitClose(SimulatedConnection from, @Nullable SimulatedConnection to) {
    connections.remove(from);
    if (to == null || to.isClosed() || !from.getHost().isPowered()) {
      return;
    }
    Cut cut = findCut(from.getHost(), to.getHost());
    if (cut == null || cut.retransmits) {
      scheduler.schedule(
          from.reserveDelayNanos(getBlockedNanos(cut) + drawLatencyNanos()), to::close);
    }
  }

  private long getBlockedNanos(@Nullable Cut cut) {
    return cut == null ? 0 : Math.max(0, cut.endNanos - scheduler.getNowNanos());
  }

  private @Nullable Cut findCut(SimulatedHost from, SimulatedHost to) {
    for (Cut cut : cuts) {
      if (cut.from == from && cut.to == to) {
        return cut;
      }
    }
    return null;
  }
}
