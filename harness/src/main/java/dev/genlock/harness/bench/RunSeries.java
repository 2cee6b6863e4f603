package dev.genlock.harness.bench;

import dev.genlock.harness.load.RunSchedule;
import dev.genlock.harness.workload.WorkloadSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Makes the runs of one system: one for each requested rate, or those of a capacity search. */
final class RunSeries {
  private static final int PROBE_SECONDS = 3;

  /** The warm-up of every run but the first, in which queues reach their steady length. */
  private static final int SHORT_WARMUP_SECONDS = 1;

  private static final long START_DELAY_NANOS = 50_000_000;

  private final WorkloadSpec spec;
  private final LoadRunner runner;
  private final BackgroundOperations backgroundOperations;
  private final Consumer<String> progress;
  private final List<RunSummary> runs = new ArrayList<>();
  private final List<RunSummary> probes = new ArrayList<>();

  RunSeries(
      WorkloadSpec spec,
      LoadRunner runner,
      BackgroundOperations backgroundOperations,
      Consumer<String> progress) {
    this.spec = spec;
    this.runner = runner;
    this.backgroundOperations = backgroundOperations;
    this.progress = progress;
  }

  BenchReport.Series measure(List<Double> rates, boolean findCapacity) {
    if (findCapacity) {
      CapacitySearch.findCapacity(rates.getFirst(), this::runProbe, rate -> runFull(rate, true));
    } else {
      rates.forEach(rate -> runFull(rate, false));
    }
    return new BenchReport.Series(runs, probes);
  }

  /** Adds a run for each fault at each rate, or at 60% of the capacity that it searches first. */
  BenchReport.Series measureFaults(
      List<Double> rates,
      boolean findCapacity,
      List<BenchFault> faults,
      BenchmarkFaultInjector injector) {
    List<Double> faultRates = rates;
    if (findCapacity) {
      faultRates =
          measure(rates, true).runs().stream()
              .filter(RunSummary::passed)
              .map(run -> run.offeredVectorsPerSecond() * BenchFault.CAPACITY_FRACTION)
              .max(Comparator.naturalOrder())
              .stream()
              .toList();
    }
    List<OverloadRun> overloadRuns = new ArrayList<>();
    for (double rate : faultRates) {
      for (BenchFault fault : faults) {
        progress.accept(
            String.format(Locale.ROOT, "Offering %,.0f vectors/s with the fault %s", rate, fault));
        if (fault == BenchFault.OVERLOAD) {
          overloadRuns.add(
              OverloadRun.measure(
                  spec, runner, rate, getWarmupSeconds(), injector::sampleStoreMemoryBytes));
          progress.accept("  " + overloadRuns.getLast().format());
        } else {
          RunSchedule schedule = createSchedule(spec.measurement().durationSeconds());
          RunRecord run =
              runner.run(
                  rate, schedule, false, injector.addFault(fault, rate, backgroundOperations));
          report("", RunSummary.of(spec, run, fault), runs);
        }
      }
    }
    return new BenchReport.Series(runs, probes, overloadRuns, null, null);
  }

  private boolean runProbe(double rate) {
    int seconds = Math.min(PROBE_SECONDS, spec.measurement().durationSeconds());
    RunRecord run = runner.run(rate, createSchedule(seconds), false, BackgroundOperations.NONE);
    return report("probe: ", run, probes);
  }

  private boolean runFull(double rate, boolean endsAtFailedWindow) {
    RunSchedule schedule = createSchedule(spec.measurement().durationSeconds());
    progress.accept(
        String.format(
            Locale.ROOT,
            "Offering %,.0f vectors/s for %d s after a warm-up of %d s",
            rate,
            spec.measurement().durationSeconds(),
            TimeUnit.NANOSECONDS.toSeconds(schedule.warmupNanos())));
    return report("", runner.run(rate, schedule, endsAtFailedWindow, backgroundOperations), runs);
  }

  private boolean report(String prefix, RunRecord run, List<RunSummary> summaries) {
    return report(prefix, RunSummary.of(spec, run), summaries);
  }

  private boolean report(String prefix, RunSummary summary, List<RunSummary> summaries) {
    summaries.add(summary);
    progress.accept("  " + prefix + summary.format());
    summary.examples().forEach(example -> progress.accept("    " + example));
    return summary.passed();
  }

  private int getWarmupSeconds() {
    return runs.isEmpty() && probes.isEmpty()
        ? spec.measurement().warmupSeconds()
        : SHORT_WARMUP_SECONDS;
  }

  private RunSchedule createSchedule(int durationSeconds) {
    WorkloadSpec.Measurement measurement = spec.measurement();
    return RunSchedule.ofSeconds(
        System.nanoTime() + START_DELAY_NANOS,
        getWarmupSeconds(),
        durationSeconds,
        measurement.windowSeconds());
  }
}
