package dev.genlock.harness.bench;

import dev.genlock.harness.breakdown.MachineUsage;
import dev.genlock.harness.breakdown.TimeBreakdown;
import dev.genlock.harness.load.CallStatistics;
import dev.genlock.harness.workload.WorkloadSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reported figures of one run. A latency is null if it is infinite, because too many calls
 * failed. A run passes if each window meets the limits, no answer was wrong, and no rollout failed.
 *
 * @param wrongAnswerCount includes the warm-up, and each revoked reader that answered after the
 *     fence
 * @param lastRevokedAnswerSeconds the time from the acknowledgement of the mass rollback to the
 *     last answer under a manifest that it revoked; null without one
 * @param breakdown null for result files before format version 4
 * @param serverCpuMicrosPerVector null if the servers are not processes of this machine
 */
public record RunSummary(
    boolean passed,
    BenchFault fault,
    double offeredVectorsPerSecond,
    double vectorsPerSecond,
    double measuredSeconds,
    @Nullable Double p50Millis,
    @Nullable Double p99Millis,
    @Nullable Double p999Millis,
    @Nullable Double worstWindowP99Millis,
    double successFraction,
    long wrongAnswerCount,
    double messagesPerVector,
    @Nullable Double serverCpuMicrosPerVector,
    double clientCpuMicrosPerVector,
    Map<String, Long> failureCounts,
    Map<String, Long> warmupFailureCounts,
    List<Window> windows,
    Writes writes,
    List<RunRecord.Event> events,
    List<String> examples,
    @Nullable Double lastRevokedAnswerSeconds,
    @Nullable TimeBreakdown breakdown) {

  /**
   * The reads that were scheduled in one window.
   *
   * @param storeCpuCount the CPUs that the store nodes used; null if they are not local processes
   */
  public record Window(
      boolean passed,
      @Nullable Double p50Millis,
      @Nullable Double p99Millis,
      @Nullable Double p999Millis,
      double successFraction,
      @Nullable Double storeCpuCount) {
    static Window of(
        CallStatistics reads, @Nullable Double storeCpuCount, WorkloadSpec.Measurement limits) {
      return new Window(
          reads.getPercentileMillis(99) < limits.maxP99Millis()
              && reads.getSuccessFraction() >= limits.minSuccessFraction(),
          getFiniteMillis(reads, 50),
          getFiniteMillis(reads, 99),
          getFiniteMillis(reads, 99.9),
          reads.getSuccessFraction(),
          storeCpuCount);
    }

    String format() {
      return String.format(
          Locale.ROOT,
          "p50 %s, p99 %s, p99.9 %s, success %.4f%%%s",
          formatMillis(p50Millis),
          formatMillis(p99Millis),
          formatMillis(p999Millis),
          100 * successFraction,
          storeCpuCount == null
              ? ""
              : String.format(Locale.ROOT, ", %.2f store CPUs", storeCpuCount));
    }
  }

  /** The streaming writes. {@code rowsPerSecond} counts rows acknowledged during the run. */
  public record Writes(
      double offeredRowsPerSecond,
      double rowsPerSecond,
      @Nullable Double p50Millis,
      @Nullable Double p99Millis,
      @Nullable Double maxMillis,
      Map<String, Long> failureCounts) {}

  static RunSummary of(WorkloadSpec spec, RunRecord run) {
    return of(spec, run, BenchFault.NONE);
  }

  static RunSummary of(WorkloadSpec spec, RunRecord run, BenchFault fault) {
    return of(spec, run, fault, List.of());
  }

  /** {@code servers} has the machines that the load processes could not measure. */
  static RunSummary of(
      WorkloadSpec spec, RunRecord run, BenchFault fault, List<MachineUsage> servers) {
    List<CallStatistics> measured = run.readWindows().subList(1, run.readWindows().size());
    CallStatistics reads = CallStatistics.sum(measured);
    CallStatistics allReads = CallStatistics.sum(run.readWindows());
    List<Window> windows = new ArrayList<>();
    for (int index = 0; index < measured.size(); index++) {
      Double storeCpuCount =
          run.storeCpuCounts().isEmpty() ? null : run.storeCpuCounts().get(index);
      windows.add(Window.of(measured.get(index), storeCpuCount, spec.measurement()));
    }
    double worstP99Millis =
        measured.stream().mapToDouble(w -> w.getPercentileMillis(99)).max().orElseThrow();
    double vectorCount = reads.getSuccessCount() * spec.reads().computeMeanVectorsPerCall();
    double divisor = Math.max(1, vectorCount);
    RunRecord.Counters counters = run.counters();
    RunDetail detail = run.detail();
    List<Double> revokedDelays = detail == null ? List.of() : detail.computeLastAnswerDelays();
    long wrongAnswerCount =
        allReads.getWrongAnswerCount()
            + revokedDelays.stream().filter(delay -> delay > MassRollout.FENCE_SECONDS).count();
    return new RunSummary(
        windows.stream().allMatch(Window::passed)
            && wrongAnswerCount == 0
            && run.events().stream().allMatch(RunRecord.Event::succeeded),
        fault,
        run.offeredVectorsPerSecond(),
        vectorCount / run.measuredSeconds(),
        run.measuredSeconds(),
        getFiniteMillis(reads, 50),
        getFiniteMillis(reads, 99),
        getFiniteMillis(reads, 99.9),
        Double.isFinite(worstP99Millis) ? worstP99Millis : null,
        reads.getSuccessFraction(),
        wrongAnswerCount,
        counters.readMessageCount() / divisor,
        counters.serverCpuNanos() == 0 ? null : counters.serverCpuNanos() / 1e3 / divisor,
        counters.clientCpuNanos() / 1e3 / divisor,
        reads.getFailureCounts(),
        run.readWindows().getFirst().getFailureCounts(),
        windows,
        new Writes(
            spec.writes().rowsPerSecond(),
            counters.writtenRowCount() / run.measuredSeconds(),
            getFiniteMillis(run.writes(), 50),
            getFiniteMillis(run.writes(), 99),
            getFiniteMillis(run.writes(), 100),
            run.writes().getFailureCounts()),
        run.events().stream()
            .map(
                event ->
                    RolloutDriver.isMassChange(event)
                        ? Propagation.describe(event, run.notices())
                        : event)
            .toList(),
        Stream.concat(allReads.getExamples().stream(), run.writes().getExamples().stream())
            .toList(),
        revokedDelays.stream().max(Comparator.naturalOrder()).orElse(null),
        detail == null ? null : detail.computeBreakdown(spec.reads().clientCount(), servers));
  }

  /** Returns the windows' p99, the failures, the fence check and the breakdown. */
  List<String> formatDetails() {
    List<String> lines = new ArrayList<>();
    lines.add(
        windows.stream()
            .map(window -> formatMillis(window.p99Millis).replace(" ms", ""))
            .collect(Collectors.joining(" ", "p99 of each window, ms: ", "")));
    if (!failureCounts.isEmpty() || !warmupFailureCounts.isEmpty()) {
      lines.add("failed reads: " + failureCounts + "; in the warm-up: " + warmupFailureCounts);
    }
    if (lastRevokedAnswerSeconds != null) {
      lines.add(
          String.format(
              Locale.ROOT,
              "last answer under a revoked manifest: %+.2f s from the acknowledged rollback; the limit is %.0f s",
              lastRevokedAnswerSeconds,
              MassRollout.FENCE_SECONDS));
    }
    if (breakdown != null) {
      lines.addAll(breakdown.formatLines());
    }
    return lines;
  }

  /** Returns the headline figures on one line. */
  public String format() {
    return String.format(
        Locale.ROOT,
        "%s %.0f vectors/s (%.0f offered), p50 %s, worst-window p99 %s, p99.9 %s, success %.4f%%,"
            + " %d wrong, %.3f messages/vector, CPU/vector %s server and %.1f us client,"
            + " %.0f rows/s written at p99 %s%s",
        passed ? "PASS" : "FAIL",
        vectorsPerSecond,
        offeredVectorsPerSecond,
        formatMillis(p50Millis),
        formatMillis(worstWindowP99Millis),
        formatMillis(p999Millis),
        100 * successFraction,
        wrongAnswerCount,
        messagesPerVector,
        serverCpuMicrosPerVector == null
            ? "unknown"
            : String.format(Locale.ROOT, "%.1f us", serverCpuMicrosPerVector),
        clientCpuMicrosPerVector,
        writes.rowsPerSecond,
        formatMillis(writes.p99Millis),
        fault == BenchFault.NONE
            ? ""
            : ", longest write " + formatMillis(writes.maxMillis) + "; fault " + fault);
  }

  private static @Nullable Double getFiniteMillis(CallStatistics calls, double percentile) {
    double millis = calls.getPercentileMillis(percentile);
    return Double.isFinite(millis) ? millis : null;
  }

  static String formatMillis(@Nullable Double millis) {
    return millis == null ? "infinite" : String.format(Locale.ROOT, "%.2f ms", millis);
  }
}
