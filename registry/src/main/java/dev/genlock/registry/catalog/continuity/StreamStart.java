package dev.genlock.registry.catalog.continuity;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.protocol.control.NodeStatus.Interval;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * When the inputs of an event source began to produce. An input that has all its records says
 * nothing about the events before its first one, so a load must reach this time.
 *
 * @param firstMicros the earliest time that shows it, or {@code Long.MAX_VALUE}
 * @param closedPeriod the period of the closed inputs that began before the present ones
 * @param inputFirstMicros that time for each present input, except for pushes and the inputs that
 *     started before 0.4.1
 */
public record StreamStart(
    long firstMicros,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Interval closedPeriod,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<String, Long> inputFirstMicros) {
  /** An empty {@code inputFirstMicros} is not stored. */
  public StreamStart {
    inputFirstMicros =
        inputFirstMicros == null
            ? Collections.emptySortedMap()
            : Collections.unmodifiableSortedMap(new TreeMap<>(inputFirstMicros));
  }

  StreamStart(long firstMicros) {
    this(firstMicros, null, Collections.emptySortedMap());
  }

  /** Returns {@code firstMicros}, or the start of {@code closedPeriod} if that reaches it. */
  long resolveMicros(long maxIdleMicros) {
    return closedPeriod != null && firstMicros <= closedPeriod.endMicros() + maxIdleMicros
        ? Math.min(firstMicros, closedPeriod.startMicros())
        : firstMicros;
  }

  StreamStart addTime(@Nullable String input, long timeMicros) {
    SortedMap<String, Long> times = new TreeMap<>(inputFirstMicros);
    if (input != null) {
      times.merge(input, timeMicros, Math::min);
    }
    return new StreamStart(Math.min(firstMicros, timeMicros), closedPeriod, times);
  }

  /** Returns the state after {@code input}, which had reached {@code untilMicros}, is closed. */
  StreamStart closeInput(
      String input, long untilMicros, List<String> remainingInputs, long maxIdleMicros) {
    SortedMap<String, Long> times = new TreeMap<>(inputFirstMicros);
    times.remove(input);
    long remainingMicros =
        remainingInputs.stream()
            .mapToLong(name -> times.getOrDefault(name, firstMicros))
            .reduce(Long.MAX_VALUE, Math::min);
    long closedUntilMicros = untilMicros;
    if (closedPeriod != null && firstMicros <= closedPeriod.endMicros() + maxIdleMicros) {
      closedUntilMicros = Math.max(untilMicros, closedPeriod.endMicros());
    }
    return new StreamStart(
        remainingMicros, new Interval(resolveMicros(maxIdleMicros), closedUntilMicros), times);
  }
}
