package dev.genlock.harness.bench;

import dev.genlock.client.ClientOptions;
import dev.genlock.core.image.Address;
import dev.genlock.harness.breakdown.Machine;
import dev.genlock.harness.breakdown.Phase;
import dev.genlock.harness.fault.Namespaces;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.cluster.NodeHosts;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.protocol.netty.NettyNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the benchmark from one process: on Genlock, and then on the peer, never on both at once. */
public final class Benchmark {
  private final Workload workload;
  private final BenchOptions options;
  private final Consumer<String> progress;
  private final List<Phase> setupPhases = new ArrayList<>();

  public Benchmark(Workload workload, BenchOptions options, Consumer<String> progress) {
    this.workload = workload;
    this.options = options;
    this.progress = progress;
  }

  public BenchReport run() {
    if (!options.addresses().isEmpty()) {
      return BenchReport.of(
          measureGenlock(options.addresses(), null, null), BenchReport.Series.EMPTY, setupPhases);
    }
    try (CpuPinning pinning = new CpuPinning(workload.getSpec().cluster().serverCoreFraction())) {
      Peer peer = options.peer();
      return BenchReport.of(
          options.peerOnly() ? BenchReport.Series.EMPTY : measureLocalCluster(pinning),
          peer == null ? BenchReport.Series.EMPTY : measurePeer(peer, pinning),
          setupPhases);
    }
  }

  private BenchReport.Series measureLocalCluster(CpuPinning pinning) {
    WorkloadSpec.Cluster size = workload.getSpec().cluster();
    ClusterOptions clusterOptions =
        options
            .clusterOptions()
            .withRegistryNodeCount(size.registryNodeCount())
            .withStoreNodeCount(options.computeMaxStoreNodeCount(size.storeNodeCount()));
    if (!pinning.getServerCpus().isEmpty()) {
      for (NodeRole role : List.of(NodeRole.REGISTRY, NodeRole.STORE, NodeRole.GATEWAY)) {
        clusterOptions = clusterOptions.withCpus(role, pinning.getServerCpus());
      }
    }
    progress.accept(
        "Starting %d registry and %d store nodes; %s"
            .formatted(size.registryNodeCount(), size.storeNodeCount(), pinning.describe()));
    Namespaces namespaces = options.needsNamespaces(size) ? new Namespaces() : null;
    long startNanos = System.nanoTime();
    try (LocalCluster cluster =
        LocalCluster.startTemporary(
            clusterOptions,
            namespaces == null ? NodeHosts.LOOPBACK : namespaces,
            size.storeNodeCount())) {
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      setupPhases.add(new Phase("start", "the local cluster", seconds, seconds, seconds, ""));
      progress.accept("  data and logs are in " + cluster.getDirectory() + " until the run ends");
      return measureGenlock(cluster.getStoreAddresses(), cluster, namespaces);
    }
  }

  private BenchReport.Series measureGenlock(
      List<Address> addresses, @Nullable LocalCluster cluster, @Nullable Namespaces namespaces) {
    ClientOptions clientOptions =
        cluster == null ? ClientOptions.fromEnvironment() : cluster.getClientOptions();
    setupPhases.addAll(ClusterSetup.run(workload, addresses, clientOptions, progress));
    Supplier<List<LocalNode>> nodes = cluster == null ? List::of : cluster::getNodes;
    CpuMeter serverCpu =
        new CpuMeter(
            () -> listProcesses(nodes.get(), role -> role == NodeRole.STORE),
            () -> listProcesses(nodes.get(), role -> role != NodeRole.STORE));
    EventLog events = new EventLog(progress);
    try (NettyNetwork network = new NettyNetwork();
        GenlockTarget target =
            new GenlockTarget(workload, addresses, clientOptions, network, events)) {
      LoadRunner runner =
          createRunner(target, network, serverCpu, () -> listStoreMachines(nodes.get()), events);
      if (cluster != null && namespaces != null) {
        scheduleLinkCaps(cluster, namespaces, events);
      }
      try (RolloutDriver rollouts = target.createRolloutDriver();
          HistoryCheck history =
              options.checkHistory()
                  ? new HistoryCheck(addresses, clientOptions, progress)
                  : null) {
        rollouts.start();
        BenchReport.Series series;
        if (cluster == null || options.faults().isEmpty()) {
          series = measure(runner, rollouts);
        } else {
          try (BenchmarkFaultInjector injector =
              new BenchmarkFaultInjector(cluster, namespaces, target, serverCpu, events)) {
            series =
                new RunSeries(workload.getSpec(), runner, rollouts, progress)
                    .measureFaults(
                        options.rates(), options.findCapacity(), options.faults(), injector);
          }
        }
        if (cluster != null) {
          series =
              series.withMemory(
                  new MemoryUsage(
                      target.createAdminCalls().getTableBytes(),
                      MemoryUsage.sumResidentBytes(
                          listProcesses(cluster.getNodes(), role -> role == NodeRole.STORE))));
        }
        return history == null ? series : series.withHistory(history.finish());
      }
    }
  }

  /**
   * Begins halfway through the warm-up, so that the caches of the loaded rows join at full speed.
   */
  private void scheduleLinkCaps(LocalCluster cluster, Namespaces namespaces, EventLog events) {
    WorkloadSpec.Cluster spec = workload.getSpec().cluster();
    if (spec.linkMegabitsPerSecond() == 0) {
      return;
    }
    long startNanos =
        System.nanoTime()
            + TimeUnit.SECONDS.toNanos(workload.getSpec().measurement().warmupSeconds()) / 2;
    Supplier<String> capLinks =
        () -> {
          for (LocalNode node : cluster.getNodes(NodeRole.STORE)) {
            namespaces.capLink(node.getId(), spec.linkMegabitsPerSecond(), spec.linkQueueMillis());
          }
          return "store links capped at " + spec.linkMegabitsPerSecond() + " Mbit/s";
        };
    Thread.startVirtualThread(
        () -> {
          RunSchedule.sleepUntil(startNanos);
          events.runStep("the link cap", capLinks);
        });
  }

  private static List<ProcessHandle> listProcesses(
      List<LocalNode> nodes, Predicate<NodeRole> isSelected) {
    return nodes.stream()
        .filter(node -> isSelected.test(node.role()))
        .flatMap(node -> node.findProcess().stream())
        .toList();
  }

  private static List<Machine> listStoreMachines(List<LocalNode> nodes) {
    return nodes.stream()
        .filter(node -> node.role() == NodeRole.STORE)
        .flatMap(
            node ->
                node.findProcess().stream()
                    .map(
                        process ->
                            Machine.ofProcesses(
                                "store", node.getAddress().toString(), List.of(process.pid()))))
        .toList();
  }

  private static List<Machine> listPeerMachines(Peer.Instance peer) {
    return peer.getProcesses().stream()
        .map(process -> Machine.ofProcesses("peer", "pid " + process.pid(), List.of(process.pid())))
        .toList();
  }

  private BenchReport.Series measurePeer(Peer peer, CpuPinning pinning) {
    progress.accept("Starting " + peer.getName() + "; " + pinning.describe());
    try (NettyNetwork network = new NettyNetwork();
        Peer.Instance target = peer.start(workload, pinning.getServerCpus(), network, progress)) {
      LoadRunner runner =
          createRunner(
              target,
              network,
              new CpuMeter(target::getProcesses),
              () -> listPeerMachines(target),
              new EventLog(progress));
      return measure(runner, BackgroundOperations.NONE)
          .withMemory(
              new MemoryUsage(
                  target.getTableBytes(), MemoryUsage.sumResidentBytes(target.getProcesses())));
    }
  }

  private LoadRunner createRunner(
      Target target,
      NettyNetwork network,
      CpuMeter serverCpu,
      Supplier<List<Machine>> listServers,
      EventLog events) {
    progress.accept("Opening " + workload.getSpec().reads().clientCount() + " clients");
    return new LoadRunner(
        workload,
        target,
        network,
        WorkerShare.ALL,
        serverCpu,
        new MachineMeter("localhost", listServers),
        events,
        progress);
  }

  private BenchReport.Series measure(LoadRunner runner, BackgroundOperations backgroundOperations) {
    return new RunSeries(workload.getSpec(), runner, backgroundOperations, progress)
        .measure(options.rates(), options.findCapacity());
  }
}
