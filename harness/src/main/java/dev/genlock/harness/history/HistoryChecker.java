package dev.genlock.harness.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Checks a history against every promise. The history must hold all writes and administrative
 * changes of the sources, views and deployments that it reads.
 */
public final class HistoryChecker {
  /** The limit on the violations that one check returns. */
  public static final int MAX_VIOLATION_COUNT = 1000;

  private HistoryChecker() {}

  /** Returns the violations, or an empty list if every promise held. */
  public static List<Violation> check(History history, ValueOracle oracle) {
    List<Violation> violations = new ArrayList<>();
    Consumer<Violation> report =
        violation -> {
          if (violations.size() < MAX_VIOLATION_COUNT) {
            violations.add(violation);
          }
        };
    new GenerationChecker(history, report).check();
    new RowChecker(history, oracle, report).check();
    new StalenessChecker(history, oracle, report).check();
    new RequestChecker(history, report).check();
    new DataChecker(history, oracle, report).check();
    new EventChecker(history, report).check();
    RouteTimeline timeline = new RouteTimeline(history);
    new EligibilityChecker(history, timeline, oracle, report).check();
    new RouteChecker(history, timeline, report).check();
    new WatchChecker(history, timeline, report).check();
    new PipelineChecker(history, report).check();
    new LivenessChecker(history, report).check();
    return violations;
  }
}
