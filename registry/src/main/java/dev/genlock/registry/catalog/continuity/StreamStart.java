package dev.genlock.registry.catalog.continuity;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.protocol.control.NodeStatus.Interval;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * When the inputs of an event source began to produce. An input that has all its records says
 * nothing about the events before its first one, so a load must reach this time.
 *
 * @param firstMicros the earliest time that shows it for the present inputs, or {@code
 *     Long.MAX_VALUE}
 * @param closedPeriods the periods in which the closed inputs produced, ascending
 * @param inputFirstMicros that time for each present input, except for those that started before
 *     0.4.1. While pushes are no input, theirs is the start of their latest run.
 */
public record StreamStart(
    long firstMicros,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Interval> closedPeriods,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<String, Long> inputFirstMicros) {
  private static final int MAX_CLOSED_PERIOD_COUNT = 64;

  /** Empty collections are not stored. */
  public StreamStart {
    closedPeriods = closedPeriods == null ? List.of() : List.copyOf(closedPeriods);
    inputFirstMicros =
        inputFirstMicros == null
            ? Collections.emptySortedMap()
            : Collections.unmodifiableSortedMap(new TreeMap<>(inputFirstMicros));
  }

  StreamStart(long firstMicros) {
    this(firstMicros, List.of(), Collections.emptySortedMap());
  }

  /**
   * Returns {@code firstMicros}, or the start of the closed periods that reach it. If no input has
   * started since, it returns that of the last closed period.
   */
  long resolveMicros(long maxIdleMicros) {
    long startMicros = firstMicros;
    for (Interval period : closedPeriods.reversed()) {
      if (startMicros == Long.MAX_VALUE || startMicros <= period.endMicros() + maxIdleMicros) {
        startMicros = Math.min(startMicros, period.startMicros());
      }
    }
    return startMicros;
  }

  long getFirstMicros(String input) {
    return inputFirstMicros.getOrDefault(input, firstMicros);
  }

  boolean hasOwnStart(String input) {
    return inputFirstMicros.containsKey(input);
  }

  StreamStart addTime(@Nullable String input, long timeMicros) {
    SortedMap<String, Long> times = new TreeMap<>(inputFirstMicros);
    if (input != null) {
      times.merge(input, timeMicros, Math::min);
    }
    return new StreamStart(Math.min(firstMicros, timeMicros), closedPeriods, times);
  }

  /** Returns the state after a run of pushes that are no input has begun at {@code timeMicros}. */
  StreamStart restartPushes(long timeMicros) {
    SortedMap<String, Long> times = new TreeMap<>(inputFirstMicros);
    times.put(SourceDefinition.PUSH_INPUT, timeMicros);
    return new StreamStart(firstMicros, closedPeriods, times);
  }

  /** Returns the state after {@code input}, which had reached {@code untilMicros}, is closed. */
  StreamStart closeInput(
      String input, long untilMicros, List<String> remainingInputs, long maxIdleMicros) {
    SortedMap<String, Long> times = new TreeMap<>(inputFirstMicros);
    times.remove(input);
    long remainingMicros =
        remainingInputs.stream().mapToLong(this::getFirstMicros).reduce(Long.MAX_VALUE, Math::min);
    List<Interval> periods = new ArrayList<>(closedPeriods);
    periods.add(new Interval(Math.min(getFirstMicros(input), untilMicros), untilMicros));
    periods = Interval.merge(periods, maxIdleMicros);
    int firstIndex = Math.max(0, periods.size() - MAX_CLOSED_PERIOD_COUNT);
    return new StreamStart(remainingMicros, periods.subList(firstIndex, periods.size()), times);
  }
}
