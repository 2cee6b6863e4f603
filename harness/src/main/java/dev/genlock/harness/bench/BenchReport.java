package dev.genlock.harness.bench;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.genlock.harness.breakdown.Phase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of the benchmark. A capacity is the highest rate of a full run that passed: 0 if none
 * did, and null if that system was not measured. Without a capacity search it is a lower bound.
 *
 * @param wrongAnswerCount over all runs of both systems, probes and warm-ups included
 * @param runs the full runs, in order
 * @param history null unless a history was checked
 * @param memory null unless the servers are processes of this machine
 */
public record BenchReport(
    @Nullable Double capacityVectorsPerSecond,
    @Nullable Double peerCapacityVectorsPerSecond,
    long wrongAnswerCount,
    List<RunSummary> runs,
    List<RunSummary> probes,
    List<RunSummary> peerRuns,
    List<RunSummary> peerProbes,
    List<OverloadRun> overloadRuns,
    HistoryCheck.@Nullable Result history,
    @Nullable MemoryUsage memory,
    @Nullable MemoryUsage peerMemory,
    List<Phase> setupPhases) {

  /** The runs of one system. */
  record Series(
      List<RunSummary> runs,
      List<RunSummary> probes,
      List<OverloadRun> overloadRuns,
      HistoryCheck.@Nullable Result history,
      @Nullable MemoryUsage memory) {
    static final Series EMPTY = new Series(List.of(), List.of());

    Series(List<RunSummary> runs, List<RunSummary> probes) {
      this(runs, probes, List.of(), null, null);
    }

    Series withHistory(HistoryCheck.Result result) {
      return new Series(runs, probes, overloadRuns, result, memory);
    }

    Series withMemory(MemoryUsage usage) {
      return new Series(runs, probes, overloadRuns, history, usage);
    }
  }

  static BenchReport of(Series genlock, Series peer, List<Phase> setupPhases) {
    return new BenchReport(
        getCapacity(genlock),
        getCapacity(peer),
        Stream.of(genlock.runs, genlock.probes, peer.runs, peer.probes)
                .flatMap(List::stream)
                .mapToLong(RunSummary::wrongAnswerCount)
                .sum()
            + genlock.overloadRuns.stream().mapToLong(OverloadRun::wrongAnswerCount).sum(),
        genlock.runs,
        genlock.probes,
        peer.runs,
        peer.probes,
        genlock.overloadRuns,
        genlock.history,
        genlock.memory,
        peer.memory,
        setupPhases);
  }

  /** Returns whether no answer was wrong, and the history, if any, breaks no promise. */
  @JsonIgnore
  public boolean isCorrect() {
    return wrongAnswerCount == 0 && (history == null || history.violations().isEmpty());
  }

  /**
   * Returns the breakdown of each full run, then a line for each, and a last line with the headline
   * figures.
   */
  public String format() {
    List<String> lines = new ArrayList<>(Phase.formatTable(setupPhases));
    runs.forEach(run -> addDetails(lines, "genlock", run));
    peerRuns.forEach(run -> addDetails(lines, "peer", run));
    runs.forEach(run -> lines.add("genlock: " + run.format()));
    overloadRuns.forEach(run -> lines.add("genlock: " + run.format()));
    peerRuns.forEach(run -> lines.add("peer:    " + run.format()));
    if (memory != null) {
      lines.add("genlock: " + memory.format());
    }
    if (peerMemory != null) {
      lines.add("peer:    " + peerMemory.format());
    }
    if (history != null) {
      history.violations().forEach(violation -> lines.add("VIOLATION " + violation));
      lines.add(
          "history: %d calls checked, %d violations"
              .formatted(history.callCount(), history.violations().size()));
    }
    StringBuilder headline = new StringBuilder();
    if (capacityVectorsPerSecond != null && (!runs.isEmpty() || overloadRuns.isEmpty())) {
      headline.append(formatHeadline("held", capacityVectorsPerSecond, runs));
    }
    if (peerCapacityVectorsPerSecond != null) {
      headline.append(formatHeadline("peer held", peerCapacityVectorsPerSecond, peerRuns));
    }
    lines.add(headline + "wrong answers: " + wrongAnswerCount);
    return String.join("\n", lines);
  }

  private static void addDetails(List<String> lines, String system, RunSummary run) {
    lines.add(
        String.format(
            Locale.ROOT,
            "%s at %.0f vectors/s%s",
            system,
            run.offeredVectorsPerSecond(),
            run.fault() == BenchFault.NONE ? "" : " with the fault " + run.fault()));
    run.formatDetails().forEach(line -> lines.add("  " + line));
  }

  private static String formatHeadline(String label, double capacity, List<RunSummary> runs) {
    if (runs.isEmpty()) {
      return label + " 0 vectors/s (no probe passed); ";
    }
    RunSummary run = findBestRun(runs).orElse(runs.getLast());
    return String.format(
        Locale.ROOT,
        "%s %.0f vectors/s (at %.0f offered: worst-window p99 %s, %.0f rows/s written); ",
        label,
        capacity,
        run.offeredVectorsPerSecond(),
        RunSummary.formatMillis(run.worstWindowP99Millis()),
        run.writes().rowsPerSecond());
  }

  private static @Nullable Double getCapacity(Series series) {
    return series.equals(Series.EMPTY)
        ? null
        : findBestRun(series.runs).map(RunSummary::offeredVectorsPerSecond).orElse(0.0);
  }

  private static Optional<RunSummary> findBestRun(List<RunSummary> runs) {
    return runs.stream()
        .filter(RunSummary::passed)
        .max(Comparator.comparingDouble(RunSummary::offeredVectorsPerSecond));
  }
}
