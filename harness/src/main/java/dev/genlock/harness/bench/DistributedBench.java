package dev.genlock.harness.bench;

import dev.genlock.client.ClientOptions;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadSpec;
import dev.genlock.protocol.netty.NettyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The benchmark as independent load processes, which share only a workload and a start time. Worker
 * 0 also makes the rollouts. Each writes a result file, and {@link #merge} combines them.
 */
public final class DistributedBench {
  private static final int FORMAT_VERSION = 2;

  private DistributedBench() {}

  /** The contents of one worker's result file. */
  record WorkerResult(
      int version,
      WorkloadSpec workload,
      Instant startTime,
      WorkerShare worker,
      List<RunRecord> runs) {}

  /**
   * Runs one worker against a cluster that {@link ClusterSetup} has prepared. Each rate has its own
   * warm-up and measurement, and the first warm-up begins at {@code startTime}.
   */
  public static void runWorker(
      Workload workload,
      List<Address> addresses,
      WorkerShare share,
      Instant startTime,
      List<Double> rates,
      Path resultFile,
      Consumer<String> progress)
      throws IOException {
    WorkloadSpec.Measurement measurement = workload.getSpec().measurement();
    EventLog events = new EventLog(progress);
    List<RunRecord> runs = new ArrayList<>();
    // An unwritable path fails now, and not after the run.
    Files.write(resultFile, new byte[0]);
    try (NettyNetwork network = new NettyNetwork();
        GenlockTarget target =
            new GenlockTarget(
                workload, addresses, ClientOptions.fromEnvironment(), network, events);
        RolloutDriver rollouts = share.index() == 0 ? target.createRolloutDriver() : null) {
      LoadRunner runner =
          new LoadRunner(
              workload, target, network, share, new CpuMeter(List::of), events, progress);
      Duration delay = Duration.between(Instant.now(), startTime);
      if (delay.plusSeconds(measurement.warmupSeconds() / 2).isNegative()) {
        throw GenlockException.invalidArgument(
            "start time %s passed %d s before this worker was ready; give a later one"
                .formatted(startTime, delay.negated().toSeconds()));
      }
      long startNanos = System.nanoTime() + delay.toNanos();
      RunSchedule.sleepUntil(startNanos);
      if (rollouts != null) {
        rollouts.start();
      }
      for (double rate : rates) {
        RunSchedule schedule =
            RunSchedule.ofSeconds(
                startNanos,
                measurement.warmupSeconds(),
                measurement.durationSeconds(),
                measurement.windowSeconds());
        runs.add(
            runner.run(rate, schedule, false, rollouts == null ? Disturbances.NONE : rollouts));
        startNanos =
            schedule.getWindowEndNanos(schedule.getWindowCount())
                + workload.getSpec().reads().toTimeout().toNanos();
      }
    }
    WorkerResult result =
        new WorkerResult(FORMAT_VERSION, workload.getSpec(), startTime, share, runs);
    Files.write(resultFile, JsonCodec.getMapper().writeValueAsBytes(result));
  }

  /** Combines the result files of all workers of one run, and refuses an incomplete set. */
  public static BenchReport merge(List<Path> resultFiles) throws IOException {
    Set<Integer> workerIndexes = new HashSet<>();
    // The histograms of thousands of workers do not fit in memory together.
    List<RunRecord> totals = new ArrayList<>();
    WorkerResult first = readResult(resultFiles.getFirst());
    for (Path file : resultFiles) {
      WorkerResult result = readResult(file);
      if (!result.workload.equals(first.workload)
          || !result.startTime.equals(first.startTime)
          || result.worker.count() != first.worker.count()
          || !getRates(result).equals(getRates(first))) {
        throw GenlockException.invalidArgument(
            "%s and %s differ in workload, start time, worker count or rates"
                .formatted(resultFiles.getFirst(), file));
      }
      if (!workerIndexes.add(result.worker.index())) {
        throw GenlockException.invalidArgument(
            file + ": worker " + result.worker.index() + " appears twice");
      }
      for (int i = 0; i < result.runs.size(); i++) {
        if (i == totals.size()) {
          totals.add(result.runs.get(i));
        } else {
          totals.set(i, RunRecord.merge(List.of(totals.get(i), result.runs.get(i))));
        }
      }
    }
    List<Integer> missing =
        IntStream.range(0, first.worker.count())
            .filter(i -> !workerIndexes.contains(i))
            .boxed()
            .toList();
    if (!missing.isEmpty()) {
      throw GenlockException.invalidArgument(
          "%d of %d result files are missing, of the workers %s"
              .formatted(
                  missing.size(), first.worker.count(), GenlockException.formatValue(missing)));
    }
    List<RunSummary> summaries =
        totals.stream().map(total -> RunSummary.of(first.workload, total)).toList();
    return BenchReport.of(new BenchReport.Series(summaries, List.of()), BenchReport.Series.EMPTY);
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
