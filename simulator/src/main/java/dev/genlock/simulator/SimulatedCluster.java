package dev.genlock.simulator;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.MemoryLimits;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.scenario.Caller;
import dev.genlock.registry.node.RegistryNodeSettings;
import dev.genlock.registry.state.Command;
import dev.genlock.simulator.machine.Scheduler;
import dev.genlock.simulator.machine.SimulatedConsensus;
import dev.genlock.simulator.machine.SimulatedHost;
import dev.genlock.simulator.machine.SimulatedLoop;
import dev.genlock.simulator.machine.SimulatedNetwork;
import dev.genlock.simulator.machine.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Owns the hosts of one simulation, and the table memory of their processes. */
final class SimulatedCluster implements AutoCloseable {
  private static final int REGISTRY_PORT = 1;

  final Scheduler scheduler;
  final ClusterShape shape;
  final long memoryLimitBytes;
  final SimulatedNetwork network;
  final SimulatedConsensus consensus;
  final List<Address> registryAddresses = new ArrayList<>();
  final List<SimulatedRegistryServer> registryServers = new ArrayList<>();
  final List<SimulatedStoreServer> storeServers = new ArrayList<>();
  final List<SimulatedHost> clientHosts = new ArrayList<>();

  /** Starts a cluster with ample memory. */
  SimulatedCluster(Scheduler scheduler, ClusterShape shape) {
    this(scheduler, shape, 1L << 32);
  }

  /** Starts the registry and store nodes. */
  SimulatedCluster(Scheduler scheduler, ClusterShape shape, long memoryLimitBytes) {
    this.memoryLimitBytes = memoryLimitBytes;
    this.scheduler = scheduler;
    this.shape = shape;
    network = new SimulatedNetwork(scheduler, shape.maxLatencyNanos());
    consensus = new SimulatedConsensus(scheduler, network, shape.snapshotInterval());
    for (int number = 1; number <= shape.registryNodeCount(); number++) {
      registryAddresses.add(new Address("registry-" + number, REGISTRY_PORT));
    }
    for (Address address : registryAddresses) {
      RegistryNodeSettings settings =
          new RegistryNodeSettings(
              address,
              registryAddresses,
              shape.replicationFactor(),
              shape.replacementDelay(),
              Server.CAPABILITIES);
      registryServers.add(new SimulatedRegistryServer(network, consensus, settings));
    }
    registryServers.forEach(Server::start);
    while (storeServers.size() < shape.storeNodeCount()) {
      addStoreServer();
    }
  }

  void addStoreServer() {
    addStoreServer(registryAddresses);
  }

  void addStoreServer(List<Address> knownAddresses) {
    SimulatedStoreServer server =
        new SimulatedStoreServer(this, storeServers.size() + 1, knownAddresses);
    storeServers.add(server);
    server.start();
  }

  /** Starts a client on a host of its own. */
  Caller startCaller(String name, Consumer<Operation> recorder) {
    SimulatedHost host = network.createHost(name);
    clientHosts.add(host);
    SimulatedProcess process = host.startProcess();
    SimulatedLoop loop = process.createLoop();
    List<Address> addresses =
        storeServers.stream().map(SimulatedStoreServer::getClientAddress).toList();
    GenlockClient client =
        GenlockClient.create(
            addresses,
            ClientOptions.DEFAULT.withReadTimeout(shape.readTimeout()),
            network.attach(process),
            loop);
    return new Caller(
        name,
        client,
        loop,
        scheduler::takeTimestampNanos,
        recorder,
        sinceNanos -> hasFilledMemory(MemoryLimits.BACKGROUND_FRACTION, sinceNanos));
  }

  /** Returns whether a fault has filled {@code fraction} of a store node since a history's time. */
  boolean hasFilledMemory(double fraction, long sinceNanos) {
    return storeServers.stream().anyMatch(server -> server.hasFilledMemory(fraction, sinceNanos));
  }

  List<Server> listServers() {
    return Stream.<Server>concat(registryServers.stream(), storeServers.stream()).toList();
  }

  /** Queues {@code command} on each registry node that believes that it leads. */
  void submitCommand(Command command) {
    registryServers.forEach(server -> server.submitCommand(command));
  }

  /** Returns the newest image that any registry node has applied. */
  ClusterImage getImage() {
    ClusterImage newest = ClusterImage.EMPTY;
    for (SimulatedRegistryServer server : registryServers) {
      newest = server.getImage().epoch() > newest.epoch() ? server.getImage() : newest;
    }
    return newest;
  }

  @Override
  public void close() {
    storeServers.forEach(SimulatedStoreServer::close);
  }
}
