package dev.genlock.harness.verify;

import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.fault.Namespaces;
import dev.genlock.harness.history.History;
import dev.genlock.harness.history.HistoryClock;
import dev.genlock.harness.history.HistoryFile;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run: a local cluster under a scenario and faults, its recovery, and the check. */
public final class Verification {
  /** The start of the names of the scenario's definitions, unless another is given. */
  public static final String DEFAULT_PREFIX = "verify";

  /** The time from the cluster's recovery until every call must succeed. */
  private static final Duration CLIENT_RECOVERY = Duration.ofSeconds(5);

  private static final String GROUP_NAME = "main";

  /**
   * The parameters of a run.
   *
   * @param directory receives the logs and histories; must be empty
   * @param namespaceUnsupportedReason null if this process runs under {@link
   *     Namespaces#UNSHARE_COMMAND}, and otherwise why not
   */
  public record Settings(
      WorkloadSpec workload,
      List<Fault> faults,
      List<ClusterChange> changes,
      Duration maxFaultDuration,
      boolean secure,
      boolean hasDelayedReplicas,
      Path directory,
      @Nullable String namespaceUnsupportedReason) {}

  /**
   * A round of faults, and what the Java clients that no fault applies to saw of it.
   *
   * @param unconfirmedRefusalCount those of the failed reads that would otherwise have been refused
   */
  public record RoundResult(
      List<String> faults,
      long durationMillis,
      Availability availability,
      long unconfirmedRefusalCount,
      List<String> loggedErrors) {}

  /**
   * The result of a run.
   *
   * @param failures broken promises, failed recoveries and processes that exited
   * @param skippedFaults why each fault that was requested and not injected is impossible here
   */
  public record Report(
      long seed,
      CallerLoad load,
      List<String> failures,
      Map<String, String> skippedFaults,
      List<RoundResult> rounds,
      Map<String, Long> callCounts) {}

  private Verification() {}

  /** Returns the options of a run's JVMs. On a few cores they start sooner with one compiler. */
  public static List<String> createJvmOptions(String heapOption) {
    return List.of(
        heapOption,
        "-XX:-UsePerfData",
        "-XX:TieredStopAtLevel=" + (Runtime.getRuntime().availableProcessors() < 8 ? 1 : 4),
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow");
  }

  /** Runs to the end, or to the first failed recovery. {@code progress} receives each fault. */
  public static Report run(Settings settings, Consumer<String> progress) throws IOException {
    WorkloadSpec workload = settings.workload();
    Path directory = settings.directory().toAbsolutePath();
    Optional<WallClocks> clocks =
        WallClocks.create(directory.resolve("clocks"))
            .filter(_ -> settings.faults().contains(Fault.CLOCK_STEP));
    Optional<DiskFaults> diskFaults =
        settings.faults().stream().anyMatch(Fault::needsCompiler)
            ? DiskFaults.create(directory.resolve("disk-faults"))
            : Optional.empty();
    Map<String, String> skippedFaults = new TreeMap<>();
    for (Fault fault : settings.faults()) {
      if (fault.needsNamespaces() && settings.namespaceUnsupportedReason() != null) {
        skippedFaults.put(fault.toString(), settings.namespaceUnsupportedReason());
      } else if (fault == Fault.CLOCK_STEP && clocks.isEmpty()) {
        skippedFaults.put(fault.toString(), WallClocks.UNSUPPORTED_REASON);
      } else if (fault.needsCompiler() && diskFaults.isEmpty()) {
        skippedFaults.put(fault.toString(), DiskFaults.UNSUPPORTED_REASON);
      }
    }
    List<Fault> faults =
        settings.faults().stream()
            .filter(fault -> !skippedFaults.containsKey(fault.toString()))
            .toList();
    Optional<Namespaces> namespaces =
        settings.namespaceUnsupportedReason() == null
            ? Optional.of(new Namespaces())
            : Optional.empty();
    CallerLoad load = CallerLoad.fromWorkload(workload);
    List<Path> historyFiles =
        List.of(
            directory.resolve(GROUP_NAME + ".jsonl"),
            directory.resolve(TestBed.CLIENT_ID + ".jsonl"));
    List<String> failures = new ArrayList<>();
    List<FaultSchedule.Round> rounds;
    Optional<String> wallClockStep;

    boolean hasSpares =
        settings.changes().contains(ClusterChange.ADD_STORES)
            || settings.changes().contains(ClusterChange.REMOVE_STORES);
    try (TestBed testBed =
        new TestBed(
            directory,
            workload.cluster(),
            settings.secure(),
            hasSpares,
            namespaces,
            clocks,
            diskFaults)) {
      LocalCluster cluster = testBed.getCluster();
      cluster.startMissingNodes(testBed.listMembers());
      HistoryClock clock = HistoryClock.create();
      testBed.startClient(createClientArguments(load.keyCount(), clock, historyFiles.getLast()));
      CallerGroup.Settings group =
          new CallerGroup.Settings(
              GROUP_NAME,
              DEFAULT_PREFIX,
              cluster.getStoreAddresses(),
              cluster.getClientOptions(),
              clock,
              Duration.ZERO,
              historyFiles.getFirst());
      try (CallerGroup callers = new CallerGroup(group, load);
          ClusterChanger changer =
              new ClusterChanger(testBed, new SplittableRandom(~workload.seed()))) {
        SplittableRandom random = new SplittableRandom(workload.seed());
        FaultInjector injector = new FaultInjector(testBed, random.split());
        FaultSchedule schedule =
            new FaultSchedule(
                testBed, injector, changer, random, clock, settings.maxFaultDuration(), progress);
        callers.startOperator(injector::observeOperatorCall);
        callers.startPipelines();
        callers.startGatewayReader(cluster.getUrl());
        runPhase(
            failures,
            () -> {
              Polling.waitFor(Duration.ofSeconds(workload.measurement().warmupSeconds()));
              if (settings.hasDelayedReplicas()) {
                changer.delayKeyspaces();
              }
              schedule.run(
                  faults,
                  settings.changes(),
                  Duration.ofSeconds(workload.measurement().durationSeconds()));
              Polling.waitFor(CLIENT_RECOVERY);
            });
        CompletableFuture<Process> clientExit = testBed.finishClient();
        runPhase(failures, callers::finish);
        if (!Polling.waitUntil(TestBed.RECOVERY_TIMEOUT, clientExit::isDone)
            || clientExit.join().exitValue() != 0) {
          failures.add("the client process failed; see " + testBed.getLogFile(TestBed.CLIENT_ID));
        }
        rounds = schedule.getRounds();
        wallClockStep = clock.describeWallClockStep();
      }
    }

    Map<String, Long> callCounts = new TreeMap<>();
    try {
      HistoryReport history = HistoryReport.checkFiles(historyFiles, DEFAULT_PREFIX);
      if (!history.violations().isEmpty()) {
        wallClockStep.ifPresent(failures::add);
      }
      failures.addAll(history.violations());
      callCounts.putAll(history.callCounts());
    } catch (GenlockException error) {
      failures.add("the history cannot be checked: " + error.getMessage());
    }
    List<RoundResult> results =
        checkRounds(rounds, HistoryFile.read(historyFiles.getFirst()), failures);
    return new Report(workload.seed(), load, failures, skippedFaults, results, callCounts);
  }

  /** The long timeout leaves it to the lease to reject a reply that arrived during a pause. */
  static List<String> createClientArguments(int keyCount, HistoryClock clock, Path historyFile) {
    return List.of(
        "--history=" + historyFile,
        "--read-timeout-ms=30000",
        "--clock-offset-ns=" + clock.offsetNanos(),
        "--clock-uncertainty-ms=0",
        "--workload=tiny.yaml",
        "--set=entities.customer.key_count=" + keyCount,
        "--set=entities.restaurant.key_count=1");
  }

  private static void runPhase(List<String> failures, Runnable phase) {
    try {
      phase.run();
    } catch (GenlockException error) {
      failures.add(error.getMessage());
    }
  }

  /** Adds each round whose reads should have continued, and did not, to {@code failures}. */
  static List<RoundResult> checkRounds(
      List<FaultSchedule.Round> rounds, History history, List<String> failures) {
    List<RoundResult> results = new ArrayList<>();
    RouteAnswers answers = new RouteAnswers(history.operations());
    for (FaultSchedule.Round round : rounds) {
      List<Operation> operations =
          history.operations().stream()
              .filter(
                  operation ->
                      operation.invokeNanos() >= round.startNanos()
                          && operation.invokeNanos() < round.endNanos())
              .filter(operation -> !operation.caller().endsWith(CallerGroup.GATEWAY_READER_ROLE))
              .toList();
      Availability availability = Availability.measure(operations);
      long refusalCount = operations.stream().filter(answers::isUnconfirmedRefusal).count();
      long failedCount = availability.failedReadCount() - refusalCount;
      if (round.mustServeReads() && failedCount > 0) {
        failures.add(
            "AVAILABILITY: %d reads of served routes failed during %s"
                .formatted(failedCount, String.join("; ", round.faults())));
      }
      results.add(
          new RoundResult(
              round.faults(),
              (round.endNanos() - round.startNanos()) / 1_000_000,
              availability,
              refusalCount,
              round.loggedErrors()));
    }
    return results;
  }
}
