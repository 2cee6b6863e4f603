package dev.genlock.harness.history;

import dev.genlock.core.error.GenlockException;
import java.util.Comparator;
import java.util.List;

/**
 * The operations of any number of callers, in order of completion.
 *
 * @param clockUncertaintyNanos the largest difference between a recorded time and the true time
 */
public record History(long clockUncertaintyNanos, List<Operation> operations) {
  /** The error that cluster time may have: twice the clock skew that clients accept. */
  private static final long CLUSTER_TIME_ERROR_MICROS = 500_000;

  public History {
    if (clockUncertaintyNanos < 0) {
      throw GenlockException.invalidArgument(
          "clockUncertaintyNanos must not be negative, but is " + clockUncertaintyNanos);
    }
    operations =
        operations.stream().sorted(Comparator.comparingLong(Operation::completeNanos)).toList();
  }

  /** Combines the histories of several machines, with the largest of their uncertainties. */
  public static History merge(List<History> histories) {
    return new History(
        histories.stream().mapToLong(History::clockUncertaintyNanos).max().orElse(0),
        histories.stream().flatMap(history -> history.operations.stream()).toList());
  }

  /** Returns the largest difference between a recorded time and a node's cluster time. */
  long getClusterTimeErrorMicros() {
    return CLUSTER_TIME_ERROR_MICROS + clockUncertaintyNanos / 1000;
  }

  /** Returns whether the first recorded time precedes the second, whatever the clocks' errors. */
  boolean isBefore(long firstNanos, long secondNanos) {
    return firstNanos < secondNanos - 2 * clockUncertaintyNanos;
  }
}
