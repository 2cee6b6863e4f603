package dev.genlock.registry.catalog.continuity;

import static dev.genlock.registry.catalog.continuity.SourceProgress.NONE;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.record.Copyable;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.control.NodeStatus.Interval;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The times of a source generation's advancing pushes and the dates of its merge loads. Each states
 * the {@code max_lag} that precedes it. The pauses are kept, so that a changed {@code max_lag}
 * judges them again.
 *
 * @param periods ascending, and separated by pauses that exceeded {@code max_lag} when they began
 * @param lastMaxLagMicros the {@code max_lag} that applied at the last push
 * @param reportedMicros the last push that named this generation and that its shards have reported
 * @param added whether they are an input of a source that declares no {@code inputs}
 * @param lastGap the last pause that no snapshot or declaration had shortened to {@code max_lag}
 *     when it ended. The push that ended it states only its own time.
 */
@Copyable
public record Pushes(
    List<Interval> periods,
    long lastMaxLagMicros,
    long reportedMicros,
    boolean added,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Interval lastGap)
    implements PushesBuilder.With {
  static final Pushes EMPTY = new Pushes(List.of(), Long.MAX_VALUE, NONE, false, null);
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
    boolean endsGap =
        lastGap != null
            && lastGap.endMicros() == startMicros
            && startMicros - lastGap.startMicros() > maxLagMicros;
    long sinceMicros = endsGap ? startMicros : Math.max(maxLagMicros, startMicros) - maxLagMicros;
    return new InputInterval(sinceMicros, getLastMicros(), cause);
  }

  /** Returns the first push of {@link #toInterval}, or {@code NONE}. */
  long getResumedMicros(long maxLagMicros) {
    return periods.isEmpty() ? NONE : Interval.merge(periods, maxLagMicros).getLast().startMicros();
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
        added,
        lastGap);
  }

  Pushes withLastPeriodUntil(long endMicros) {
    List<Interval> changed = new ArrayList<>(periods);
    changed.add(new Interval(changed.removeLast().startMicros(), endMicros));
    return withPeriods(List.copyOf(changed));
  }

  private static Interval createPause(Interval previous, Interval next) {
    return new Interval(
        /* startMicros= */ previous.endMicros(), /* endMicros= */ next.startMicros());
  }
}
