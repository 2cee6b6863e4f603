package dev.genlock.harness.simulation;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.harness.scenario.Caller;
import dev.genlock.harness.simulation.machine.Scheduler;
import dev.genlock.harness.simulation.machine.SimulatedHost;
import dev.genlock.harness.simulation.machine.SimulatedLoop;
import dev.genlock.harness.simulation.machine.SimulatedNetwork;
import dev.genlock.harness.simulation.machine.SimulatedProcess;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.placement.ReshardStep;
import dev.genlock.registry.placement.TargetChange;
import dev.genlock.registry.state.Command;
import dev.genlock.registry.state.LogEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Injects overlapping faults at random times, and also right after roster changes, at the members
 * of the changed shard. Every fault has ended by the end of the fault period.
 *
 * <p>Only two limits hold, both assumptions of the design: one host has a wrong wall clock, and a
 * second disk is damaged only after the cluster has repaired the first.
 */
final class FaultInjector {
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final int MAX_STORE_NODE_COUNT = 7;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Caller administrator;
  private final RandomGenerator random;
  private final List<Fault> weightedFaults = new ArrayList<>();
  private final long meanGapNanos;
  private final double followUpProbability;
  private long endNanos;
  private @Nullable SimulatedHost wrongClockHost;
  private @Nullable Damage damage;

  /** A disk of {@code nodeId} that was replaced at {@code epoch}. */
  private record Damage(String nodeId, long epoch) {}

  FaultInjector(SimulatedCluster cluster, Caller administrator) {
    this.cluster = cluster;
    this.administrator = administrator;
    scheduler = cluster.scheduler;
    random = scheduler.splitRandom();
    while (weightedFaults.isEmpty()) {
      for (Fault fault : Fault.values()) {
        int weight = random.nextBoolean() ? 0 : 1 << random.nextInt(4);
        weightedFaults.addAll(Collections.nCopies(weight, fault));
      }
    }
    meanGapNanos = (SECOND_NANOS / 4) << random.nextInt(4);
    followUpProbability = random.nextBoolean() ? 0 : random.nextDouble(0.05);
  }

  /** Injects faults from now on for {@code durationNanos}. */
  void start(long durationNanos) {
    endNanos = scheduler.getNowNanos() + durationNanos;
    injectPeriodically();
  }

  void handleRosterChange(Roster roster) {
    if (random.nextDouble() < followUpProbability) {
      String nodeId = random.nextBoolean() ? roster.primary() : pickElement(roster.durable());
      cluster.storeServers.stream()
          .filter(server -> server.getHost().getName().equals(nodeId))
          .forEach(server -> scheduler.schedule(random.nextLong(50_000_000), () -> inject(server)));
    }
  }

  private void injectPeriodically() {
    if (scheduler.getNowNanos() < endNanos) {
      if (random.nextInt(4) == 0) {
        cluster.storeServers.forEach(SimulatedStoreServer::copyDisk);
      }
      inject(pickElement(cluster.storeServers));
      scheduler.schedule(
          (long) (meanGapNanos * random.nextExponential()), this::injectPeriodically);
    }
  }

  private void inject(SimulatedStoreServer store) {
    if (scheduler.getNowNanos() >= endNanos) {
      return;
    }
    Fault fault = pickElement(weightedFaults);
    Server server = random.nextInt(4) == 0 ? pickRegistryServer() : store;
    SimulatedHost host = random.nextInt(4) == 0 ? pickElement(listHosts()) : server.getHost();
    long durationNanos = drawDurationNanos();
    scheduler.incrementCounter("fault." + fault.name().toLowerCase(Locale.ROOT));
    scheduler.trace("fault", () -> fault + " for " + durationNanos / 1_000_000 + " ms");
    switch (fault) {
      case CRASH -> server.crash(random.nextBoolean(), durationNanos);
      case TOTAL_POWER_LOSS -> cutAllPower(store);
      case BAD_DISK -> {
        store.crash(random.nextBoolean(), durationNanos);
        damageDisk(store);
      }
      case DISK_STALL -> store.getDisk().stall(durationNanos);
      case ISOLATION -> isolateHost(server.getHost(), durationNanos);
      case PARTITION -> partitionServers(store, durationNanos);
      case LINK_CUT -> cutLinks(List.of(host), List.of(pickElement(listHosts())), durationNanos);
      case LOSSY_NETWORK -> degradeNetwork(durationNanos);
      case CONNECTION_RESET -> cluster.network.resetConnections(random.nextDouble());
      case PROCESS_PAUSE -> disturbProcess(host, process -> process.pause(durationNanos));
      case LOOP_PAUSE ->
          disturbProcess(
              store.getHost(), process -> pickElement(process.getLoops()).pause(durationNanos));
      case SUSPENSION ->
          disturbProcess(host, process -> armSuspension(host, process, durationNanos));
      case WALL_CLOCK_STEP -> stepWallClock(host, durationNanos);
      case ELECTION -> cluster.consensus.forceElection();
      case NODE_ADDITION -> {
        if (cluster.storeServers.size() < MAX_STORE_NODE_COUNT) {
          cluster.addStoreServer();
        }
      }
      case DRAIN -> {
        AdminRequest.DrainNode request =
            new AdminRequest.DrainNode(store.getHost().getName(), random.nextInt(3) == 0);
        administrator.client().callAdminAsync(request);
      }
      case SHARD_MOVE -> moveShards();
      case RESHARD -> startReshard();
    }
  }

  /** Favours short faults and those that just outlast a lease or a fence. */
  private long drawDurationNanos() {
    long durationNanos =
        switch (random.nextInt(4)) {
          case 0 -> random.nextLong(SECOND_NANOS / 2);
          case 1 -> random.nextLong(2 * SECOND_NANOS);
          case 2 -> random.nextLong(2 * SECOND_NANOS, 5 * SECOND_NANOS);
          default -> random.nextLong(4 * SECOND_NANOS, 10 * SECOND_NANOS);
        };
    return Math.min(durationNanos, endNanos - scheduler.getNowNanos());
  }

  private void cutAllPower(SimulatedStoreServer store) {
    List<? extends Server> servers =
        random.nextBoolean() ? cluster.listServers() : cluster.storeServers;
    servers.forEach(server -> server.crash(true, drawDurationNanos() / 2));
    if (random.nextInt(3) == 0) {
      damageDisk(store);
    }
  }

  private void damageDisk(SimulatedStoreServer store) {
    ClusterImage image = cluster.getImage();
    if (damage == null || isRepaired(damage, image)) {
      damage = new Damage(store.getHost().getName(), image.epoch());
      boolean empty = random.nextInt(3) == 0;
      scheduler.incrementCounter(empty ? "disk.emptied" : "disk.reverted");
      scheduler.trace(
          store.getHost().getName(), () -> empty ? "has an empty disk" : "has an old disk");
      store.replaceDisk(empty);
    }
  }

  private static boolean isRepaired(Damage damage, ClusterImage image) {
    NodeInfo node = image.nodes().get(damage.nodeId);
    return node != null
        && node.incarnation() > damage.epoch
        && image.rosters().values().stream()
            .filter(roster -> roster.durable().contains(damage.nodeId))
            .allMatch(roster -> roster.hasReader(damage.nodeId, node.incarnation()));
  }

  private void isolateHost(SimulatedHost host, long durationNanos) {
    List<SimulatedHost> others =
        switch (random.nextInt(5)) {
          case 0 -> listHosts();
          case 1 -> getHosts(cluster.registryServers);
          case 2 -> getHosts(cluster.storeServers);
          default -> getHosts(cluster.listServers());
        };
    int direction = random.nextInt(4);
    if (direction != 0) {
      cutLinks(List.of(host), others, durationNanos);
    }
    if (direction != 1) {
      cutLinks(others, List.of(host), durationNanos);
    }
  }

  private void partitionServers(Server store, long durationNanos) {
    List<SimulatedHost> minority = new ArrayList<>(List.of(store.getHost()));
    minority.add(pickRegistryServer().getHost());
    if (random.nextInt(3) == 0) {
      minority.add(pickElement(cluster.storeServers).getHost());
    }
    List<SimulatedHost> majority = new ArrayList<>(getHosts(cluster.listServers()));
    majority.removeAll(minority);
    cutLinks(minority, majority, durationNanos);
    cutLinks(majority, minority, durationNanos);
  }

  private void cutLinks(List<SimulatedHost> from, List<SimulatedHost> to, long durationNanos) {
    boolean retransmits = random.nextBoolean();
    for (SimulatedHost sender : from) {
      for (SimulatedHost receiver : to) {
        if (sender != receiver) {
          scheduler.trace(sender.getName(), () -> "cannot reach " + receiver.getName());
          cluster.network.cut(sender, receiver, durationNanos, retransmits);
        }
      }
    }
  }

  private void degradeNetwork(long durationNanos) {
    cluster.network.setConditions(
        new SimulatedNetwork.Conditions(
            drawRate(), drawRate(), drawRate(), 1_000_000L << random.nextInt(13)));
    cluster.consensus.setFaultRate(drawRate());
    scheduler.schedule(
        durationNanos,
        () -> {
          cluster.network.setConditions(SimulatedNetwork.Conditions.HEALTHY);
          cluster.consensus.setFaultRate(0);
        });
  }

  private double drawRate() {
    return 0.3 * Math.pow(random.nextDouble(), 2);
  }

  private void disturbProcess(SimulatedHost host, Consumer<SimulatedProcess> action) {
    SimulatedProcess process = host.findProcess();
    if (process != null) {
      scheduler.trace(host.getName(), () -> "is the target");
      action.accept(process);
    }
  }

  /**
   * A client never continues with an earlier clock reading, because no library can cover a pause
   * between its last check and its caller's next instruction.
   */
  private void armSuspension(SimulatedHost host, SimulatedProcess process, long durationNanos) {
    SimulatedLoop loop = pickElement(process.getLoops());
    boolean afterRead = !cluster.clientHosts.contains(host) && random.nextBoolean();
    loop.setSuspension(
        new SimulatedLoop.Suspension(
            random.nextInt(20), durationNanos, random.nextBoolean(), afterRead));
    scheduler.schedule(
        endNanos - durationNanos - scheduler.getNowNanos(), () -> loop.setSuspension(null));
  }

  private void stepWallClock(SimulatedHost candidate, long durationNanos) {
    SimulatedHost host = Objects.requireNonNullElse(wrongClockHost, candidate);
    wrongClockHost = host;
    long stepMicros = (random.nextBoolean() ? 1 : -1) * (50_000L << random.nextInt(17));
    scheduler.trace(host.getName(), () -> "has a wall clock that is off by " + stepMicros + " us");
    host.setWallStepMicros(stepMicros);
    scheduler.schedule(durationNanos, () -> host.setWallStepMicros(0));
  }

  private void moveShards() {
    ClusterImage image = cluster.getImage();
    List<String> nodeIds = new ArrayList<>(image.nodes().keySet());
    int voterCount = cluster.shape.replicationFactor();
    List<TargetChange> changes = new ArrayList<>();
    for (Roster roster : image.rosters().values()) {
      if (random.nextBoolean()) {
        continue;
      }
      Collections.shuffle(nodeIds, random);
      List<String> voters =
          random.nextBoolean()
              ? roster.target().voters()
              : nodeIds.stream().limit(voterCount).sorted().toList();
      List<String> caches =
          nodeIds.stream()
              .filter(id -> !voters.contains(id) && random.nextInt(3) > 0)
              .sorted()
              .toList();
      Roster.Target target = new Roster.Target(pickElement(voters), voters, caches);
      changes.add(new TargetChange(roster.shardId(), roster.target(), target));
    }
    submitCommand(new Command.SetTargets(changes));
  }

  private void startReshard() {
    List<Keyspace> keyspaces = List.copyOf(cluster.getImage().keyspaces().values());
    if (!keyspaces.isEmpty()) {
      Keyspace keyspace = pickElement(keyspaces);
      int firstShardId = keyspace.shardIds().getFirst();
      submitCommand(
          new Command.ChangeShards(
              new ReshardStep.Start(keyspace.id(), firstShardId, 1 + random.nextInt(8))));
    }
  }

  private void submitCommand(Command command) {
    cluster.consensus.submit(new LogEntry(0, 0, 0, command).encode());
  }

  /** Returns the leader three times in four, if there is one. */
  private Server pickRegistryServer() {
    for (Server server : cluster.registryServers) {
      if (server.getHost() == cluster.consensus.findLeaderHost() && random.nextInt(4) > 0) {
        return server;
      }
    }
    return pickElement(cluster.registryServers);
  }

  private List<SimulatedHost> listHosts() {
    return Stream.concat(getHosts(cluster.listServers()).stream(), cluster.clientHosts.stream())
        .toList();
  }

  private static List<SimulatedHost> getHosts(List<? extends Server> servers) {
    return servers.stream().map(Server::getHost).toList();
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
