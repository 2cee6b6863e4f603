package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.control.NodeStatus.Interval;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The times of a source generation's advancing pushes and the dates of its merge loads. Each states
 * the {@code max_lag} that precedes it. The pauses are kept, so that a changed {@code max_lag}
 * judges them again.
 *
 * @param periods ascending, and separated by pauses that exceeded {@code max_lag} when they began
 * @param lastMaxLagMicros the {@code max_lag} that applied at the last push
 * @param reportedMicros the last push that named this generation and that its shards have reported
 * @param added whether they are an input of a source that declares no {@code inputs}
 */
public record Pushes(
    List<Interval> periods, long lastMaxLagMicros, long reportedMicros, boolean added) {
  static final Pushes EMPTY = new Pushes(List.of(), Long.MAX_VALUE, NONE, false);
  private static final int MAX_PERIOD_COUNT = 32;

  /** Returns the last interval that the pushes state under {@code maxLagMicros}. */
  InputInterval toInterval(long maxLagMicros) {
    if (periods.isEmpty()) {
      return InputInterval.UNSTARTED;
    }
    List<Interval> joined = Interval.merge(periods, maxLagMicros);
    long startMicros = joined.getLast().startMicros();
    String cause =
        joined.size() == 1
            ? "its first write was at "
                + Timestamps.format(startMicros)
                + ", more than max_lag after the loaded rows' date"
            : "its writes stopped from %s to %s, longer than max_lag"
                .formatted(
                    Timestamps.format(joined.get(joined.size() - 2).endMicros()),
                    Timestamps.format(startMicros));
    return new InputInterval(
        Math.max(maxLagMicros, startMicros) - maxLagMicros, getLastMicros(), cause);
  }

  public long getLastMicros() {
    return periods.isEmpty() ? NONE : periods.getLast().endMicros();
  }

  /** Adds {@code addedPeriods}. A pause stays known, even if {@code maxLagMicros} now allows it. */
  Pushes withPeriods(List<Interval> addedPeriods, long maxLagMicros) {
    Set<Interval> knownPauses = new HashSet<>();
    for (int i = 1; i < periods.size(); i++) {
      knownPauses.add(createPause(periods.get(i - 1), periods.get(i)));
    }
    List<Interval> all = new ArrayList<>(periods);
    for (Interval period : addedPeriods) {
      // Under a lengthened max_lag, the shards have joined the pause that was in progress.
      all.add(
          maxLagMicros > lastMaxLagMicros
              ? new Interval(period.endMicros(), period.endMicros())
              : period);
    }
    List<Interval> result = new ArrayList<>();
    for (Interval next : Interval.merge(all, 0)) {
      boolean isJoined =
          !result.isEmpty()
              && next.startMicros() - result.getLast().endMicros()
                  <= Math.min(maxLagMicros, lastMaxLagMicros)
              && !knownPauses.contains(createPause(result.getLast(), next));
      result.add(
          isJoined ? new Interval(result.removeLast().startMicros(), next.endMicros()) : next);
    }
    return new Pushes(
        List.copyOf(result.subList(Math.max(0, result.size() - MAX_PERIOD_COUNT), result.size())),
        result.getLast().endMicros() > getLastMicros() ? maxLagMicros : lastMaxLagMicros,
        reportedMicros,
        added);
  }

  Pushes withReported(long newReportedMicros) {
    return new Pushes(periods, lastMaxLagMicros, newReportedMicros, added);
  }

  Pushes withAdded(boolean newAdded) {
    return new Pushes(periods, lastMaxLagMicros, reportedMicros, newAdded);
  }

  private static Interval createPause(Interval previous, Interval next) {
    return new Interval(
        /* startMicros= */ previous.endMicros(), /* endMicros= */ next.startMicros());
  }
}
