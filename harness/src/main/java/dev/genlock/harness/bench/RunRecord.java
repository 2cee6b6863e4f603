package dev.genlock.harness.bench;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.genlock.harness.load.CallStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The raw measurements of one run by one or more load processes. The counters cover the measured
 * windows only.
 *
 * @param offeredVectorsPerSecond the rate of all load processes together
 * @param measuredSeconds less than planned if the run was ended at a failed window
 * @param readWindows the warm-up, then each measured window
 * @param storeCpuCounts the CPUs that the store nodes used in each measured window; empty if they
 *     are not processes of this machine, and in format version 1
 * @param detail null before format version 4
 */
public record RunRecord(
    double offeredVectorsPerSecond,
    double measuredSeconds,
    List<CallStatistics> readWindows,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Double> storeCpuCounts,
    CallStatistics writes,
    Counters counters,
    List<Event> events,
    List<Propagation.Notice> notices,
    @Nullable RunDetail detail) {

  /**
   * Totals that are sampled at the start and the end of the measurement. The CPU time of servers on
   * other machines is 0.
   */
  public record Counters(
      long readMessageCount, long writtenRowCount, long clientCpuNanos, long serverCpuNanos) {
    Counters subtract(Counters other) {
      return new Counters(
          readMessageCount - other.readMessageCount,
          writtenRowCount - other.writtenRowCount,
          clientCpuNanos - other.clientCpuNanos,
          serverCpuNanos - other.serverCpuNanos);
    }
  }

  /** A rollout step or a fault, with its time from the start of the measurement. */
  public record Event(double startSeconds, double seconds, boolean succeeded, String description) {}

  /** Combines the records that several load processes made of one run. */
  static RunRecord merge(List<RunRecord> records) {
    RunRecord first = records.getFirst();
    List<CallStatistics> windows = new ArrayList<>();
    for (int i = 0; i < first.readWindows.size(); i++) {
      int index = i;
      windows.add(
          CallStatistics.sum(records.stream().map(run -> run.readWindows.get(index)).toList()));
    }
    return new RunRecord(
        first.offeredVectorsPerSecond,
        first.measuredSeconds,
        windows,
        first.storeCpuCounts,
        CallStatistics.sum(records.stream().map(RunRecord::writes).toList()),
        new Counters(
            sum(records, Counters::readMessageCount),
            sum(records, Counters::writtenRowCount),
            sum(records, Counters::clientCpuNanos),
            sum(records, Counters::serverCpuNanos)),
        records.stream().flatMap(run -> run.events.stream()).toList(),
        records.stream().flatMap(run -> run.notices.stream()).toList(),
        records.stream()
            .map(RunRecord::detail)
            .filter(Objects::nonNull)
            .reduce(RunDetail::merge)
            .orElse(null));
  }

  private static long sum(List<RunRecord> records, ToLongFunction<Counters> counter) {
    return records.stream().map(RunRecord::counters).mapToLong(counter).sum();
  }
}
