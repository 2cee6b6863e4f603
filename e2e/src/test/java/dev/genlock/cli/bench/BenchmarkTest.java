package dev.genlock.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.client.ClientOptions;
import dev.genlock.core.image.Address;
import dev.genlock.harness.bench.BenchFault;
import dev.genlock.harness.bench.BenchOptions;
import dev.genlock.harness.bench.BenchReport;
import dev.genlock.harness.bench.Benchmark;
import dev.genlock.harness.bench.ClusterSetup;
import dev.genlock.harness.bench.DistributedBench;
import dev.genlock.harness.bench.HistoryCheck;
import dev.genlock.harness.bench.RunRecord;
import dev.genlock.harness.bench.RunSummary;
import dev.genlock.harness.bench.Target;
import dev.genlock.harness.bench.WorkerShare;
import dev.genlock.harness.breakdown.TimeBreakdown;
import dev.genlock.harness.echo.EchoServer;
import dev.genlock.harness.echo.EchoTarget;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadFile;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.protocol.transport.Network;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the benchmark against real node processes. It asserts results, never speed. */
class BenchmarkTest {
  private static final Workload WORKLOAD =
      new Workload(
          WorkloadFile.readBundled(
              "tiny.yaml",
              "reads.timeout_seconds=10",
              "reads.vectors_per_call=2",
              "reads.single_call_fraction=0.2",
              "key_type=composite",
              "views.unused_column_count=3",
              "deployments.unused_feature_fraction=0.3",
              "measurement.warmup_seconds=2"));

  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.startTemporary(
            ClusterOptions.DEFAULT.withFreeBasePort().withRegistryNodeCount(1));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void runWithWritesAndRolloutsHasNoWrongAnswerAndAValidHistory() {
    BenchOptions options =
        new BenchOptions(
            cluster.getStoreAddresses(),
            List.of(200.0),
            false,
            true,
            List.of(),
            null,
            false,
            ClusterOptions.DEFAULT);
    BenchReport report = new Benchmark(WORKLOAD, options, _ -> {}).run();
    RunSummary run = report.runs().getFirst();

    assertThat(run.examples()).isEmpty();
    assertThat(run.wrongAnswerCount()).isZero();
    assertThat(run.vectorsPerSecond()).isBetween(150.0, 250.0);
    assertThat(run.writes().rowsPerSecond()).isPositive();
    assertThat(run.events()).isNotEmpty().allMatch(RunRecord.Event::succeeded);
    HistoryCheck.Result history = Objects.requireNonNull(report.history());
    assertThat(history.callCount()).isPositive();
    assertThat(history.violations()).isEmpty();
  }

  @Test
  void runLastsUntilTheAddedStoresHaveTheirReplicas() {
    RunSummary run = runWithFault(BenchFault.DOUBLE_STORES).runs().getFirst();

    assertThat(run.wrongAnswerCount()).isZero();
    assertThat(run.events())
        .filteredOn(event -> event.description().startsWith("3 stores added"))
        .singleElement()
        .satisfies(
            event -> assertThat(event.description()).contains("6 stores, each with 6 to 6 voters"));
    assertThat(run.measuredSeconds())
        .isGreaterThan(WORKLOAD.getSpec().measurement().durationSeconds());
  }

  @Test
  void refusesADrainBelowTheReplicationFactor() {
    assertThatThrownBy(() -> runWithFault(BenchFault.DRAIN))
        .hasMessageContaining("would leave 2 store nodes for 3 replicas");
  }

  @Test
  void workersMergeIntoOneRunAtTheTotalRate(@TempDir Path directory) throws Exception {
    ClusterSetup.run(WORKLOAD, cluster.getStoreAddresses(), ClientOptions.DEFAULT, _ -> {});
    List<Path> files = List.of(directory.resolve("0.json"), directory.resolve("1.json"));
    AtomicInteger readyCount = new AtomicInteger();
    CompletableFuture<Instant> startTime = new CompletableFuture<>();
    Supplier<Instant> waitForAllWorkers =
        () -> {
          if (readyCount.incrementAndGet() == files.size()) {
            startTime.complete(Instant.now().plusSeconds(5));
          }
          return startTime.orTimeout(5, TimeUnit.MINUTES).join();
        };
    Address echoAddress =
        new Address("127.0.0.1", ClusterOptions.DEFAULT.withFreeBasePort().basePort());
    List<Target> echoes = new CopyOnWriteArrayList<>();
    Function<Network, Target> createEcho =
        network -> {
          Target echo = new EchoTarget(WORKLOAD, Collections.nCopies(3, echoAddress), 2.5, network);
          echoes.add(echo);
          return echo;
        };
    try (EchoServer _ = new EchoServer(echoAddress);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> workers = new ArrayList<>();
      for (int index = 0; index < files.size(); index++) {
        WorkerShare share = new WorkerShare(index, files.size(), 0);
        workers.add(
            threads.submit(
                () -> {
                  DistributedBench.runWorker(
                      WORKLOAD,
                      cluster.getStoreAddresses(),
                      createEcho,
                      share,
                      "machine-" + share.index(),
                      waitForAllWorkers,
                      List.of(200.0),
                      files.get(share.index()),
                      _ -> {});
                  return null;
                }));
      }
      for (Future<?> worker : workers) {
        worker.get();
      }
    }

    BenchReport report = DistributedBench.merge(files, 0, List.of(), List.of());
    assertThat(report.wrongAnswerCount()).isZero();
    assertThat(report.runs().getFirst().vectorsPerSecond()).isBetween(150.0, 250.0);
    TimeBreakdown breakdown = Objects.requireNonNull(report.runs().getFirst().breakdown());
    assertThat(breakdown.slowClients().machineCount()).isEqualTo(2);
    assertThat(breakdown.readMillis().values())
        .hasSize(3)
        .allMatch(parts -> parts.network() > 0 && parts.store() > 0);
    assertThat(report.peerRuns())
        .singleElement()
        .satisfies(
            run -> {
              assertThat(run.successFraction()).isEqualTo(1);
              // A call has at most two vectors, and at least two messages.
              assertThat(echoes.stream().mapToLong(Target::getReadMessageCount).sum())
                  .isGreaterThan((long) (run.vectorsPerSecond() * run.measuredSeconds()));
              assertThat(run.writes().rowsPerSecond()).isPositive();
            });
    assertThatThrownBy(() -> DistributedBench.merge(files.subList(0, 1), 0, List.of(), List.of()))
        .hasMessageContaining("1 of 2 result files are missing");
    assertThat(DistributedBench.merge(files.subList(0, 1), 1, List.of(), List.of()).runs())
        .hasSize(1);
  }

  private static BenchReport runWithFault(BenchFault fault) {
    BenchOptions options =
        new BenchOptions(
            List.of(),
            List.of(200.0),
            false,
            false,
            List.of(fault),
            null,
            false,
            ClusterOptions.DEFAULT.withFreeBasePort());
    return new Benchmark(WORKLOAD, options, _ -> {}).run();
  }
}
