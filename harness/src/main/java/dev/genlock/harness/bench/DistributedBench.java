package dev.genlock.harness.bench;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.genlock.client.ClientOptions;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.harness.breakdown.MachineUsage;
import dev.genlock.harness.breakdown.MonitorFile;
import dev.genlock.harness.breakdown.Phase;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The benchmark as independent load processes, which share only a workload and a start time. Worker
 * 0 also makes the rollouts. Each writes a result file, and {@link #merge} combines them.
 */
public final class DistributedBench {
  private static final int FORMAT_VERSION = 4;

  private DistributedBench() {}

  /**
   * The contents of one worker's result file. Format versions before 3 have no {@code peerRuns}.
   */
  record WorkerResult(
      int version,
      WorkloadSpec workload,
      Instant startTime,
      WorkerShare worker,
      List<RunRecord> runs,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<RunRecord> peerRuns) {}

  /**
   * Runs one worker against a cluster that {@link ClusterSetup} has prepared. Each rate has its own
   * warm-up and measurement, and the first warm-up begins at the time that {@code chooseStartTime}
   * returns once the worker is ready. The peer's runs follow Genlock's.
   */
  public static void runWorker(
      Workload workload,
      List<Address> addresses,
      @Nullable Function<Network, Target> createPeer,
      WorkerShare share,
      String machineName,
      Supplier<Instant> chooseStartTime,
      List<Double> rates,
      Path resultFile,
      Consumer<String> progress)
      throws IOException {
    WorkloadSpec spec = workload.getSpec();
    EventLog events = new EventLog(progress);
    List<RunRecord> runs = new ArrayList<>();
    List<RunRecord> peerRuns = new ArrayList<>();
    Instant startTime;
    // An unwritable path fails now, and not after the run.
    Files.write(resultFile, new byte[0]);
    try (NettyNetwork network = new NettyNetwork()) {
      Function<Target, LoadRunner> createRunner =
          target ->
              new LoadRunner(
                  workload,
                  target,
                  network,
                  share,
                  new CpuMeter(List::of),
                  new MachineMeter(machineName, List::of),
                  events,
                  progress);
      long startNanos;
      try (GenlockTarget target =
              new GenlockTarget(
                  workload, addresses, ClientOptions.fromEnvironment(), network, events);
          RolloutDriver rollouts = share.index() == 0 ? target.createRolloutDriver() : null) {
        LoadRunner runner = createRunner.apply(target);
        target.loadFirstManifest();
        // Otherwise the first young collections of the run would copy all that the start created.
        System.gc();
        startTime = chooseStartTime.get();
        // The run is set up before startNanos. Its class loading would delay the first reads.
        startNanos = computeStartNanos(startTime, spec.measurement());
        if (rollouts != null) {
          RunSchedule.sleepUntil(startNanos);
          rollouts.start();
        }
        startNanos = runRates(spec, runner, rates, startNanos, rollouts, runs);
      }
      if (createPeer != null) {
        try (Target peer = createPeer.apply(network)) {
          runRates(spec, createRunner.apply(peer), rates, startNanos, null, peerRuns);
        }
      }
    }
    WorkerResult result = new WorkerResult(FORMAT_VERSION, spec, startTime, share, runs, peerRuns);
    Files.write(resultFile, JsonCodec.getMapper().writeValueAsBytes(result));
  }

  /** Returns {@code startTime} on the monotonic clock. */
  private static long computeStartNanos(Instant startTime, WorkloadSpec.Measurement measurement) {
    Duration delay = Duration.between(Instant.now(), startTime);
    if (delay.plusSeconds(measurement.warmupSeconds() / 2).isNegative()) {
      throw GenlockException.invalidArgument(
          "start time %s passed %d s before this worker was ready; give a later one"
              .formatted(startTime, delay.negated().toSeconds()));
    }
    return System.nanoTime() + delay.toNanos();
  }

  /** Adds one run for each rate to {@code runs}, and returns when a further one would start. */
  private static long runRates(
      WorkloadSpec spec,
      LoadRunner runner,
      List<Double> rates,
      long firstStartNanos,
      @Nullable RolloutDriver rollouts,
      List<RunRecord> runs) {
    WorkloadSpec.Measurement measurement = spec.measurement();
    long startNanos = firstStartNanos;
    for (double rate : rates) {
      RunSchedule schedule =
          RunSchedule.ofSeconds(
              startNanos,
              measurement.warmupSeconds(),
              measurement.durationSeconds(),
              measurement.windowSeconds());
      runs.add(
          rollouts == null
              ? runner.runWithoutProgress(rate, schedule)
              : runner.run(rate, schedule, false, rollouts));
      startNanos =
          schedule.getWindowEndNanos(schedule.getWindowCount())
              + spec.reads().toTimeout().toNanos();
    }
    return startNanos;
  }

  /**
   * Combines the result files of all workers of one run, and refuses a set that lacks more than
   * {@code maxMissingCount}. An empty file is that of a worker that failed, and counts as missing.
   */
  public static BenchReport merge(
      List<Path> files, int maxMissingCount, List<MonitorFile> monitors, List<Phase> setupPhases)
      throws IOException {
    List<Path> resultFiles = new ArrayList<>();
    for (Path file : files) {
      if (Files.size(file) > 0) {
        resultFiles.add(file);
      }
    }
    if (resultFiles.isEmpty()) {
      throw GenlockException.invalidArgument("all " + files.size() + " result files are empty");
    }
    Set<Integer> workerIndexes = new HashSet<>();
    // The histograms of thousands of workers do not fit in memory together.
    List<RunRecord> totals = new ArrayList<>();
    List<RunRecord> peerTotals = new ArrayList<>();
    WorkerResult first = readResult(resultFiles.getFirst());
    for (Path file : resultFiles) {
      WorkerResult result = readResult(file);
      if (!result.workload.equals(first.workload)
          || !result.startTime.equals(first.startTime)
          || result.worker.count() != first.worker.count()
          || result.worker.writerCount() != first.worker.writerCount()
          || result.peerRuns.size() != first.peerRuns.size()
          || !getRates(result).equals(getRates(first))) {
        throw GenlockException.invalidArgument(
            "%s and %s differ in workload, start time, worker counts, peer or rates"
                .formatted(resultFiles.getFirst(), file));
      }
      if (!workerIndexes.add(result.worker.index())) {
        throw GenlockException.invalidArgument(
            file + ": worker " + result.worker.index() + " appears twice");
      }
      addRuns(totals, result.runs);
      addRuns(peerTotals, result.peerRuns);
    }
    List<Integer> missing =
        IntStream.range(0, first.worker.count())
            .filter(i -> !workerIndexes.contains(i))
            .boxed()
            .toList();
    if (missing.size() > maxMissingCount) {
      throw GenlockException.invalidArgument(
          "%d of %d result files are missing, of the workers %s"
              .formatted(
                  missing.size(), first.worker.count(), GenlockException.formatValue(missing)));
    }
    return BenchReport.of(
        summarizeRuns(first.workload, totals, monitors),
        summarizeRuns(first.workload, peerTotals, monitors),
        setupPhases);
  }

  private static void addRuns(List<RunRecord> totals, List<RunRecord> runs) {
    for (int i = 0; i < runs.size(); i++) {
      if (i == totals.size()) {
        totals.add(runs.get(i));
      } else {
        totals.set(i, RunRecord.merge(List.of(totals.get(i), runs.get(i))));
      }
    }
  }

  private static BenchReport.Series summarizeRuns(
      WorkloadSpec spec, List<RunRecord> runs, List<MonitorFile> monitors) {
    return new BenchReport.Series(
        runs.stream()
            .map(run -> RunSummary.of(spec, run, BenchFault.NONE, computeUsages(run, monitors)))
            .toList(),
        List.of());
  }

  private static List<MachineUsage> computeUsages(RunRecord run, List<MonitorFile> monitors) {
    RunDetail detail = run.detail();
    if (detail == null) {
      return List.of();
    }
    Instant endTime = detail.startTime().plusMillis((long) (1000 * run.measuredSeconds()));
    return monitors.stream()
        .map(monitor -> monitor.computeUsage(detail.startTime(), endTime))
        .filter(Objects::nonNull)
        .toList();
  }

  private static List<Double> getRates(WorkerResult result) {
    return result.runs.stream().map(RunRecord::offeredVectorsPerSecond).toList();
  }

  private static WorkerResult readResult(Path file) throws IOException {
    try {
      WorkerResult result = JsonCodec.read(Files.readAllBytes(file), WorkerResult.class);
      if (result.version < 1 || result.version > FORMAT_VERSION) {
        throw GenlockException.invalidArgument(
            "version must be from 1 to " + FORMAT_VERSION + ", but is " + result.version);
      }
      return result;
    } catch (GenlockException error) {
      throw error.withContext(file.toString());
    }
  }
}
