package dev.genlock.harness.command;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.Output;
import dev.genlock.cli.command.ToolCommand;
import dev.genlock.client.ClientOptions;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.harness.bench.BenchFault;
import dev.genlock.harness.bench.BenchOptions;
import dev.genlock.harness.bench.BenchReport;
import dev.genlock.harness.bench.Benchmark;
import dev.genlock.harness.bench.ClusterSetup;
import dev.genlock.harness.bench.DistributedBench;
import dev.genlock.harness.bench.Target;
import dev.genlock.harness.bench.WorkerShare;
import dev.genlock.harness.breakdown.MonitorFile;
import dev.genlock.harness.breakdown.Phase;
import dev.genlock.harness.echo.EchoTarget;
import dev.genlock.harness.fault.Namespaces;
import dev.genlock.harness.workload.Workload;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.Directories;
import dev.genlock.protocol.transport.Network;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code genlock bench}, and the subcommands that spread it over many machines. */
@Command(
    name = "bench",
    description = {
      "Measure latency and capacity under a workload, and check every answer.",
      "Exits with 1 if an answer was wrong or the history breaks a promise."
    },
    sortOptions = false,
    subcommands = {
      BenchCommand.Setup.class,
      BenchCommand.Worker.class,
      BenchCommand.Merge.class,
      EchoCommand.class,
      MonitorCommand.class
    })
public final class BenchCommand implements ToolCommand {
  @Mixin private WorkloadOptions workloadOptions;

  @Option(
      names = "--find-capacity",
      description = "Search for the highest rate at which every window meets the limits.")
  private boolean findCapacity;

  @Option(
      names = "--check-history",
      description = "Run the callers of 'verify' beside the load, and check their history.")
  private boolean checkHistory;

  @Option(
      names = "--stores",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "Use this cluster instead of a temporary local one. The workload's definitions stay in"
              + " it.")
  private List<Address> stores = new ArrayList<>();

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      split = ",",
      description = "Make one run with each of these faults: ${COMPLETION-CANDIDATES}.")
  private List<BenchFault> faults = new ArrayList<>();

  @Option(names = NamespaceLauncher.OPTION, hidden = true)
  private boolean inNamespaces;

  @Option(
      names = "--server-jvm-option",
      paramLabel = "OPTION",
      description = "Add a JVM option to the local cluster's nodes. Repeatable.")
  private List<String> serverJvmOptions = new ArrayList<>();

  @Option(
      names = "--secure",
      description = "Run the local cluster with TLS and tokens, and Valkey with TLS.")
  private boolean secure;

  @Spec private CommandSpec specification;
  @Mixin private PeerOptions peerOptions;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Workload workload = workloadOptions.readWorkload();
    BenchOptions options =
        new BenchOptions(
            stores,
            workloadOptions.getRates(workload),
            findCapacity,
            checkHistory,
            faults,
            peerOptions.createPeer(secure),
            peerOptions.isPeerOnly(),
            ClusterOptions.DEFAULT
                .withFreeBasePort()
                .withJvmOptions(serverJvmOptions)
                .withSecure(secure));
    if (options.needsNamespaces(workload.getSpec().cluster()) && !inNamespaces) {
      return runInNamespaces();
    }
    return printReport(new Benchmark(workload, options, output::printMessage).run(), output);
  }

  private int runInNamespaces() throws IOException {
    Optional<String> unsupportedReason = Namespaces.findUnsupportedReason();
    if (unsupportedReason.isPresent()) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "cannot cut off a node or cap its link: " + unsupportedReason.get());
    }
    // An interrupted child is killed, and cannot delete its cluster.
    Path directory = Files.createTempDirectory("genlock-bench-");
    List<String> jvmOptions =
        new ArrayList<>(ManagementFactory.getRuntimeMXBean().getInputArguments());
    jvmOptions.add("-Djava.io.tmpdir=" + directory);
    return NamespaceLauncher.repeatCommand(
        specification, jvmOptions, List.of(), output, () -> Directories.deleteTree(directory));
  }

  private static int printReport(BenchReport report, Output output) {
    output.printResult(report, report::format);
    return report.isCorrect() ? ExitCodes.SUCCESS : ExitCodes.REFUSED;
  }

  @Command(name = "setup", description = "Register, load and promote a workload for 'worker'.")
  static final class Setup implements Runnable {
    @Mixin private WorkloadOptions workloadOptions;
    @Mixin private Output output;

    @Option(
        names = "--stores",
        paramLabel = "HOST:PORT",
        split = ",",
        required = true,
        description = "Some of the cluster's store nodes.")
    private List<Address> stores;

    @Option(
        names = "--store-count",
        paramLabel = "N",
        description =
            "First wait for N store nodes, or for 90%% of them if no other joins for 30 s.")
    private int storeCount;

    @Option(
        names = "--shards",
        paramLabel = "N",
        description = "Pin the shard count of each keyspace before the load.")
    private @Nullable Integer shardCount;

    @Option(
        names = "--caches",
        paramLabel = "MODE",
        description = "Pin the caches too: ${COMPLETION-CANDIDATES}.")
    private @Nullable CacheMode cacheMode;

    /** What the command prints with {@code --json}, and {@code merge --setup} reads. */
    record Result(int deploymentCount, List<Phase> phases) {}

    @Override
    public void run() {
      Workload workload = workloadOptions.readWorkload();
      List<Phase> phases =
          ClusterSetup.run(
              workload,
              stores,
              ClientOptions.fromEnvironment(),
              storeCount,
              new Keyspace.Pin(shardCount, cacheMode),
              output::printMessage);
      Phase.formatTable(phases).forEach(output::printMessage);
      int count = workload.getDeployments().size();
      output.printResult(new Result(count, phases), () -> count + " deployments are ready");
    }
  }

  @Command(name = "worker", description = "Run one of several load processes, after 'setup'.")
  static final class Worker implements Callable<Integer> {
    @Mixin private WorkloadOptions workloadOptions;
    @Mixin private Output output;

    @Option(
        names = "--stores",
        paramLabel = "HOST:PORT",
        split = ",",
        required = true,
        description = "Some of the cluster's store nodes.")
    private List<Address> stores;

    @Option(names = "--index", required = true, description = "This worker's index, from 0.")
    private int index;

    @Option(names = "--count", required = true, description = "The number of workers.")
    private int count;

    @Option(
        names = "--writer-count",
        paramLabel = "N",
        description = "Let the first N workers only write, and the others only read.")
    private int writerCount;

    @Option(
        names = "--machine",
        paramLabel = "NAME",
        description = "Names this machine in the report. Default: its host name.")
    private @Nullable String machineName;

    @Option(
        names = "--echo-port",
        paramLabel = "PORT",
        description =
            "Then repeat the runs against 'bench echo' on this port of each host of --stores.")
    private @Nullable Integer echoPort;

    @Option(
        names = "--echo-messages",
        paramLabel = "MEAN",
        description = "The echo servers that one read waits for, on average. Default: 1.")
    private double echoMessagesPerRead = 1;

    @Option(
        names = "--start-time",
        paramLabel = "TIME",
        required = true,
        description = "When all workers begin the warm-up, for example 2030-01-01T12:00:00Z.")
    private Instant startTime;

    @Option(
        names = {"-o", "--output"},
        paramLabel = "FILE",
        required = true,
        description = "The result file, for 'merge'.")
    private Path resultFile;

    @Override
    public Integer call() throws IOException {
      Workload workload = workloadOptions.readWorkload();
      DistributedBench.runWorker(
          workload,
          stores,
          createEchoFactory(workload),
          new WorkerShare(index, count, writerCount),
          machineName == null ? InetAddress.getLocalHost().getHostName() : machineName,
          () -> startTime,
          workloadOptions.getRates(workload),
          resultFile,
          output::printMessage);
      output.printResult(Map.of("result_file", resultFile.toString()), () -> "wrote " + resultFile);
      return ExitCodes.SUCCESS;
    }

    private @Nullable Function<Network, Target> createEchoFactory(Workload workload) {
      if (echoPort == null) {
        return null;
      }
      int port = echoPort;
      List<Address> addresses =
          stores.stream().map(store -> new Address(store.host(), port)).toList();
      EchoTarget.checkMessagesPerRead(echoMessagesPerRead, addresses.size());
      return network -> new EchoTarget(workload, addresses, echoMessagesPerRead, network);
    }
  }

  @Command(name = "merge", description = "Combine the result files of all workers.")
  static final class Merge implements Callable<Integer> {
    @Mixin private Output output;

    @Parameters(paramLabel = "FILE", arity = "1..*", description = "One file for each worker.")
    private List<Path> resultFiles;

    @Option(
        names = "--max-missing",
        paramLabel = "N",
        description = "Permit up to N missing files, of workers whose machines failed. Default: 0.")
    private int maxMissingCount;

    @Option(
        names = "--monitor",
        paramLabel = "FILE",
        description = "A file of 'bench monitor'. Repeatable.")
    private List<Path> monitorFiles = new ArrayList<>();

    @Option(names = "--setup", paramLabel = "FILE", description = "The output of 'setup --json'.")
    private @Nullable Path setupFile;

    @Override
    public Integer call() throws IOException {
      List<MonitorFile> monitors = new ArrayList<>();
      for (Path file : monitorFiles) {
        monitors.add(MonitorFile.read(file));
      }
      List<Phase> setupPhases =
          setupFile == null
              ? List.of()
              : JsonCodec.read(Files.readAllBytes(setupFile), Setup.Result.class).phases();
      return printReport(
          DistributedBench.merge(resultFiles, maxMissingCount, monitors, setupPhases), output);
    }
  }
}
