package dev.genlock.harness.bench;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Measures how long a change of all deployments takes to reach the clients. */
final class Propagation {
  /** Allows for the difference between the workers' wall clocks. */
  private static final double CLOCK_TOLERANCE_SECONDS = 0.1;

  private Propagation() {}

  /** A client learned that another manifest is active, at a time from the measurement's start. */
  record Notice(int clientIndex, double seconds) {}

  /** Returns the event with the delays from its start to each client's next notice. */
  static RunRecord.Event describe(RunRecord.Event change, List<Notice> notices) {
    Map<Integer, Double> delays = new HashMap<>();
    for (Notice notice : notices) {
      double delay = notice.seconds - change.startSeconds();
      delays.merge(
          notice.clientIndex,
          delay < -CLOCK_TOLERANCE_SECONDS ? Double.POSITIVE_INFINITY : delay,
          Math::min);
    }
    if (delays.isEmpty()) {
      return change;
    }
    List<Double> sorted = delays.values().stream().sorted().toList();
    return new RunRecord.Event(
        change.startSeconds(),
        change.seconds(),
        change.succeeded(),
        String.format(
            Locale.ROOT,
            "%s; known to 50%% of %d clients %.2f s after the request, and to 99%% after %.2f s",
            change.description(),
            sorted.size(),
            sorted.get((sorted.size() - 1) / 2),
            sorted.get(Math.ceilDiv(99 * sorted.size(), 100) - 1)));
  }
}
