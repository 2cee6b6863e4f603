package dev.genlock.registry.catalog.continuity;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.protocol.control.NodeStatus.Interval;
import org.jspecify.annotations.Nullable;

/**
 * When the inputs of an event source began to produce. An input that has all its records says
 * nothing about the events before its first one, so a load must reach this time.
 *
 * @param firstMicros the earliest time that shows it, or {@code Long.MAX_VALUE}
 * @param closedPeriod the period of the inputs that were all closed before the present ones began
 */
public record StreamStart(
    long firstMicros, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Interval closedPeriod) {
  /** Returns {@code firstMicros}, or the start of {@code closedPeriod} if that reaches it. */
  long resolveMicros(long maxIdleMicros) {
    return closedPeriod != null && firstMicros <= closedPeriod.endMicros() + maxIdleMicros
        ? Math.min(firstMicros, closedPeriod.startMicros())
        : firstMicros;
  }

  StreamStart addTime(long timeMicros) {
    return new StreamStart(Math.min(firstMicros, timeMicros), closedPeriod);
  }

  /** Returns the state after the last input, which had reached {@code untilMicros}, is closed. */
  StreamStart closeInputs(long untilMicros, long maxIdleMicros) {
    return new StreamStart(Long.MAX_VALUE, new Interval(resolveMicros(maxIdleMicros), untilMicros));
  }
}
