package dev.genlock.registry.catalog.continuity;

import dev.genlock.protocol.control.NodeStatus.Interval;
import java.util.List;

/**
 * The latest undeclared pushes of an event source. Those that follow a load are repairs, which
 * prove no progress, until they have shown to be its stream.
 *
 * @param startMicros the first push after the last pause of over {@code max_idle}, for repairs
 * @param endMicros the last push
 */
public record PushRun(long startMicros, long endMicros, boolean isStream) {
  /** Returns the run of repairs after {@code periods}, none of which has a pause over max_idle. */
  PushRun addRepairs(List<Interval> periods, long maxIdleMicros) {
    PushRun run = this;
    for (Interval period : Interval.merge(periods, 0)) {
      run =
          new PushRun(
              period.startMicros() > run.endMicros + maxIdleMicros
                  ? period.startMicros()
                  : run.startMicros,
              Math.max(run.endMicros, period.endMicros()),
              false);
    }
    return run;
  }
}
