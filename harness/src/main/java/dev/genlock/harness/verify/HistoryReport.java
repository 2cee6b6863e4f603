package dev.genlock.harness.verify;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.harness.history.History;
import dev.genlock.harness.history.HistoryChecker;
import dev.genlock.harness.history.HistoryFile;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.scenario.ScenarioSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The result of checking the history files of one run.
 *
 * @param callCounts by kind and outcome, such as {@code Rollback.OK}
 * @param windows the availability in each 10 s, by its start
 */
public record HistoryReport(
    List<String> violations,
    SortedMap<String, Long> callCounts,
    SortedMap<Instant, Availability> windows) {
  private static final long WINDOW_NANOS = 10_000_000_000L;

  /** Merges and checks the files of all caller groups that used {@code prefix}. */
  public static HistoryReport checkFiles(List<Path> files, String prefix) throws IOException {
    List<String> violations = new ArrayList<>();
    List<History> histories = new ArrayList<>();
    for (Path file : files) {
      History history = HistoryFile.read(file);
      histories.add(history);
      if (history.operations().stream()
          .noneMatch(operation -> operation.call() instanceof Operation.QuietPeriod)) {
        violations.add("LIVENESS: the callers of " + file + " did not end their final calls");
      }
    }
    History history = History.merge(histories);
    HistoryChecker.check(history, new ScenarioSchema(prefix))
        .forEach(violation -> violations.add(violation.toString()));
    history.operations().stream()
        .filter(operation -> operation.error() == ErrorCode.INTERNAL)
        .limit(HistoryChecker.MAX_VIOLATION_COUNT)
        .forEach(operation -> violations.add("a call failed with INTERNAL: " + operation));
    return new HistoryReport(
        violations,
        history.operations().stream()
            .collect(
                Collectors.groupingBy(
                    HistoryReport::describeOutcome, TreeMap::new, Collectors.counting())),
        history.operations().stream()
            .collect(
                Collectors.groupingBy(
                    operation ->
                        Instant.EPOCH.plusNanos(
                            operation.invokeNanos() / WINDOW_NANOS * WINDOW_NANOS),
                    TreeMap::new,
                    Collectors.collectingAndThen(Collectors.toList(), Availability::measure))));
  }

  private static String describeOutcome(Operation operation) {
    Object call =
        operation.call() instanceof Operation.Admin admin ? admin.request() : operation.call();
    return call.getClass().getSimpleName() + "." + Objects.toString(operation.error(), "OK");
  }
}
