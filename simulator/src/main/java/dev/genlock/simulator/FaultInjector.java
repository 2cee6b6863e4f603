package dev.genlock.simulator;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.MemoryLimits;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.harness.scenario.Caller;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.simulator.machine.Scheduler;
import dev.genlock.simulator.machine.SimulatedHost;
import dev.genlock.simulator.machine.SimulatedLoop;
import dev.genlock.simulator.machine.SimulatedNetwork;
import dev.genlock.simulator.machine.SimulatedProcess;
import dev.genlock.simulator.machine.WriteFault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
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
  private final RandomPlacement placement;
  private final List<Fault> weightedFaults = new ArrayList<>();
  private final long meanGapNanos;
  private final double followUpProbability;
  private final Future<?> setup;
  private long endNanos;

  /**
   * Their wall clocks stay right, because the promises assume that one clock shows a suspension.
   */
  private final Set<SimulatedHost> suspendedHosts = new HashSet<>();

  private @Nullable SimulatedHost wrongClockHost;
  private @Nullable Damage damage;

  /** A disk of {@code nodeId} that was replaced at {@code epoch}. */
  private record Damage(String nodeId, long epoch) {}

  FaultInjector(SimulatedCluster cluster, Caller administrator, Future<?> setup) {
    this.setup = setup;
    this.cluster = cluster;
    this.administrator = administrator;
    scheduler = cluster.scheduler;
    random = scheduler.splitRandom();
    placement = new RandomPlacement(cluster);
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
      String nodeId =
          switch (random.nextInt(3)) {
            case 0 -> roster.primary();
            case 1 -> pickElement(roster.durable());
            default -> pickElement(roster.target().voters());
          };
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
      case PLANNED_STOP -> {
        if (durationNanos > SimulatedStoreServer.DEPARTURE_TIMEOUT_NANOS) {
          store.stopGracefully(durationNanos - SimulatedStoreServer.DEPARTURE_TIMEOUT_NANOS);
        }
      }
      case TOTAL_POWER_LOSS -> {
        // Stalled syncs widen the interval in which a write is in memory everywhere, but on no
        // disk.
        long stallNanos = limitDuration(random.nextInt(2) * random.nextLong(SECOND_NANOS / 2));
        cluster.storeServers.forEach(each -> each.getDisk().stall(stallNanos));
        scheduler.schedule(stallNanos, () -> cutAllPower(store));
      }
      case BAD_DISK -> {
        store.crash(random.nextBoolean(), durationNanos);
        damageDisk(store);
      }
      case DISK_STALL -> store.getDisk().stall(durationNanos);
      case TORN_WRITE, FAILED_SYNC -> armWriteFaults(server, fault == Fault.TORN_WRITE);
      case ISOLATION -> isolateHost(server.getHost(), durationNanos);
      case PARTITION -> partitionServers(store, durationNanos);
      case RANDOM_PARTITION -> partitionRandomly(durationNanos);
      case REGISTRY_OUTAGE -> stopRegistry(durationNanos);
      case STRANDED_READER -> isolateReader(store, durationNanos);
      case SLOW_LINK -> slowDownPeers(store.getHost(), durationNanos);
      case LINK_CUT -> cutLinks(List.of(host), List.of(pickElement(listHosts())), durationNanos);
      case LOSSY_NETWORK -> degradeNetwork(durationNanos);
      case CONNECTION_RESET -> cluster.network.resetConnections(random.nextDouble());
      case PROCESS_PAUSE -> pauseProcess(host, durationNanos);
      case LOOP_PAUSE ->
          injectProcessFault(
              store.getHost(), process -> pickElement(process.getLoops()).pause(durationNanos));
      case SUSPENSION ->
          injectProcessFault(
              host,
              process ->
                  armSuspension(
                      pickElement(process.getLoops()), drawSuspension(host, durationNanos)));
      case WALL_CLOCK_STEP -> stepWallClock(host, durationNanos);
      case MEMORY_PRESSURE -> fillMemory(store, MemoryLimits.BACKGROUND_FRACTION, durationNanos);
      case MEMORY_EXHAUSTION -> fillMemory(store, 1, durationNanos);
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
      case SHARD_MOVE -> placement.moveShards();
      case RESHARD -> placement.startReshard();
      case RESHARD_RESTART -> {
        int keyspaceId = placement.startReshard();
        scheduler.schedule(
            limitDuration(random.nextLong(SECOND_NANOS)), () -> restartReshard(keyspaceId, store));
      }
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
    return limitDuration(durationNanos);
  }

  private long limitDuration(long durationNanos) {
    return Math.min(durationNanos, endNanos - scheduler.getNowNanos());
  }

  private void restartReshard(int keyspaceId, SimulatedStoreServer store) {
    long pauseNanos = limitDuration(random.nextLong(SECOND_NANOS / 4));
    injectProcessFault(store.getHost(), process -> process.pause(pauseNanos));
    administrator
        .client()
        .callAdminAsync(new AdminRequest.CancelReshard(keyspaceId))
        .thenRun(
            () -> {
              scheduler.incrementCounter("reshard.cancelled");
              if (scheduler.getNowNanos() < endNanos) {
                placement.startReshard(keyspaceId);
              }
            });
  }

  /** The setup's backfills must succeed, so memory is filled only after it. */
  private void fillMemory(SimulatedStoreServer store, double fraction, long durationNanos) {
    if (setup.isDone()) {

      for (SimulatedStoreServer each :
          random.nextBoolean() ? List.of(store) : cluster.storeServers) {
        each.fillMemory(fraction, durationNanos);
      }
    }
  }

  private void cutAllPower(SimulatedStoreServer store) {
    List<? extends Server> servers =
        random.nextBoolean() ? cluster.listServers() : cluster.storeServers;
    servers.forEach(server -> server.crash(true, drawDurationNanos() / 2));
    if (random.nextInt(3) == 0) {
      damageDisk(store);
    }
  }

  /** The nodes write the same entry a moment apart, so the power lasts that long after a tear. */
  private void armWriteFaults(Server server, boolean torn) {
    List<? extends Server> servers =
        random.nextInt(3) == 0 ? cluster.listServers() : List.of(server);
    Set<WriteFault.Kind> kinds = EnumSet.allOf(WriteFault.Kind.class);
    if (random.nextBoolean()) {
      kinds.remove(WriteFault.Kind.ENTRY);
      kinds.remove(pickElement(List.of(WriteFault.Kind.values())));
    }
    for (Server target : servers) {
      Runnable stop =
          () ->
              (torn ? servers : List.of(target))
                  .forEach(
                      each -> {
                        each.setWriteFault(null);
                        each.crash(torn, Math.max(0, drawDurationNanos() / 2));
                      });
      long delayNanos = random.nextLong(torn ? SECOND_NANOS / 200 : SECOND_NANOS);
      target.setWriteFault(
          new WriteFault(kinds, torn, () -> scheduler.schedule(limitDuration(delayNanos), stop)));
      scheduler.schedule(limitDuration(2 * SECOND_NANOS), () -> target.setWriteFault(null));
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

  /**
   * Half of these faults end between the reader lease and the lease on the image, so that the node
   * returns while a suspended read or an old image is still within the longer lease.
   */
  private void isolateReader(SimulatedStoreServer store, long drawnNanos) {
    long durationNanos =
        random.nextBoolean()
            ? drawnNanos
            : limitDuration(random.nextLong(LeaseTimes.READER_FENCE_NANOS, 2 * SECOND_NANOS));
    long longerNanos = limitDuration(durationNanos + random.nextLong(3 * SECOND_NANOS / 2));
    List<SimulatedHost> node = List.of(store.getHost());
    List<SimulatedHost> others = new ArrayList<>(getHosts(cluster.listServers()));
    others.remove(store.getHost());
    separateHosts(node, others, durationNanos);
    isolateClient(others, longerNanos);
    switch (random.nextInt(3)) {
      case 0 -> cutLinks(List.of(pickRegistryServer().getHost()), node, longerNanos);
      case 1 -> {
        // The node drops its tables when it returns, under a read that began before the cut.
        placement.evictNode(store.getHost().getName());
        SimulatedLoop.Suspension suspension =
            new SimulatedLoop.Suspension(0, longerNanos, false, true);
        injectProcessFault(
            store.getHost(), process -> armSuspension(process.getLoops().getLast(), suspension));
      }
      default -> {}
    }
  }

  private void isolateClient(List<SimulatedHost> unreachable, long durationNanos) {
    List<SimulatedHost> readers =
        cluster.clientHosts.stream().filter(host -> host.getName().startsWith("reader")).toList();
    cutLinks(unreachable, List.of(pickElement(readers)), durationNanos);
  }

  private void slowDownPeers(SimulatedHost host, long durationNanos) {
    long latencyNanos = 20_000_000L << random.nextInt(5);
    scheduler.trace(host.getName(), () -> "hears its peers " + latencyNanos + " ns late");
    for (SimulatedHost peer : getHosts(cluster.storeServers)) {
      cluster.network.slowDown(peer, host, durationNanos, latencyNanos);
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
    separateHosts(minority, majority, durationNanos);
    if (random.nextBoolean()) {
      isolateClient(majority, durationNanos);
    }
  }

  private void stopRegistry(long durationNanos) {
    List<SimulatedHost> hosts = getHosts(cluster.registryServers);
    switch (random.nextInt(3)) {
      case 0 -> cluster.registryServers.forEach(server -> server.crash(false, durationNanos));
      case 1 -> hosts.forEach(host -> pauseProcess(host, durationNanos));
      default -> separateHosts(hosts, getHosts(cluster.storeServers), durationNanos);
    }
  }

  /** Half of these faults begin during an outage of the registry, so that the delegates pledge. */
  private void partitionRandomly(long durationNanos) {
    long outageNanos = random.nextBoolean() ? 0 : limitDuration(3 * SECOND_NANOS / 2);
    separateHosts(getHosts(cluster.registryServers), getHosts(cluster.storeServers), outageNanos);
    List<List<SimulatedHost>> groups =
        List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    boolean splitsRegistry = random.nextInt(4) == 0;
    for (Server server : cluster.registryServers) {
      (splitsRegistry ? pickElement(groups) : groups.getFirst()).add(server.getHost());
    }
    cluster.storeServers.forEach(
        server -> groups.get(Math.min(random.nextInt(4), 2)).add(server.getHost()));
    cluster.clientHosts.stream()
        .filter(host -> host.getName().startsWith("reader") && random.nextBoolean())
        .forEach(host -> pickElement(groups).add(host));
    int cutPairs = random.nextInt(1, 8);
    scheduler.schedule(
        outageNanos * 2 / 3,
        () -> {
          for (int index = 0; index < groups.size(); index++) {
            if ((cutPairs >> index & 1) != 0) {
              separateHosts(
                  groups.get(index),
                  groups.get((index + 1) % groups.size()),
                  limitDuration(durationNanos));
            }
          }
        });
  }

  private void separateHosts(
      List<SimulatedHost> first, List<SimulatedHost> second, long durationNanos) {
    cutLinks(first, second, durationNanos);
    cutLinks(second, first, durationNanos);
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

  private void injectProcessFault(SimulatedHost host, Consumer<SimulatedProcess> action) {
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
  private SimulatedLoop.Suspension drawSuspension(SimulatedHost host, long durationNanos) {
    boolean afterRead = !cluster.clientHosts.contains(host) && random.nextBoolean();
    return new SimulatedLoop.Suspension(
        random.nextInt(20), durationNanos, random.nextBoolean(), afterRead);
  }

  private void armSuspension(SimulatedLoop loop, SimulatedLoop.Suspension suspension) {
    loop.setSuspension(suspension);
    scheduler.schedule(
        endNanos - suspension.durationNanos() - scheduler.getNowNanos(),
        () -> loop.setSuspension(null));
  }

  private void pauseProcess(SimulatedHost host, long durationNanos) {
    if (durationNanos % 2 == 0 || host.equals(wrongClockHost)) {
      injectProcessFault(host, process -> process.pause(durationNanos));
    } else {
      suspendedHosts.add(host);
      injectProcessFault(host, process -> process.suspend(durationNanos));
    }
  }

  private void stepWallClock(SimulatedHost candidate, long durationNanos) {
    SimulatedHost host = Objects.requireNonNullElse(wrongClockHost, candidate);
    if (suspendedHosts.contains(host)) {
      return;
    }
    wrongClockHost = host;
    long stepMicros = (random.nextBoolean() ? 1 : -1) * (50_000L << random.nextInt(17));
    scheduler.trace(host.getName(), () -> "has a wall clock that is off by " + stepMicros + " us");
    host.setWallStepMicros(stepMicros);
    scheduler.schedule(durationNanos, () -> host.setWallStepMicros(0));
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
