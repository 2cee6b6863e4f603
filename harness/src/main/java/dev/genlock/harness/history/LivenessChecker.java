package dev.genlock.harness.history;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.harness.history.Operation.Admin;
import dev.genlock.harness.history.Operation.Call;
import dev.genlock.harness.history.Operation.Evaluation;
import dev.genlock.harness.history.Operation.Evaluations;
import dev.genlock.harness.history.Operation.QuietPeriod;
import dev.genlock.harness.history.Operation.Read;
import dev.genlock.harness.history.Operation.Write;
import dev.genlock.harness.history.Violation.Promise;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the history has a quiet period in which reads and writes succeeded, no call was
 * unavailable, and at least one call of each other kind that was made, such as a promotion or a
 * replace load, was accepted. A store that refuses everything therefore fails. {@link RouteChecker}
 * decides whether the refusal of a manifest is right.
 */
final class LivenessChecker {
  private final History history;
  private final Consumer<Violation> report;

  LivenessChecker(History history, Consumer<Violation> report) {
    this.history = history;
    this.report = report;
  }

  void check() {
    List<Operation> periods =
        history.operations().stream()
            .filter(operation -> operation.call() instanceof QuietPeriod)
            .toList();
    if (periods.isEmpty()) {
      report.accept(new Violation(Promise.LIVENESS, "the history has no quiet period", null));
    }
    periods.forEach(period -> checkPeriod(period, periods));
  }

  private void checkPeriod(Operation period, List<Operation> periods) {
    SortedMap<String, Boolean> succeededByKind =
        new TreeMap<>(Map.of("read", false, "write", false));
    for (Operation operation : history.operations()) {
      if (!isWithin(operation, period)) {
        continue;
      }
      String kind = findKind(operation.call());
      if (kind != null && (operation.succeeded() || isOwnCall(operation, period, periods))) {
        succeededByKind.merge(kind, operation.succeeded(), Boolean::logicalOr);
      }
      if (operation.hasUnknownOutcome() || operation.error() == ErrorCode.CLOCK_SKEW) {
        report.accept(new Violation(Promise.LIVENESS, "a call failed without a fault", operation));
      }
      if (operation.call() instanceof Evaluations evaluations
          && !evaluations.rows().stream().allMatch(Evaluation::hasTime)) {
        report.accept(
            new Violation(Promise.LIVENESS, "a row has no event time without a fault", operation));
      }
    }
    succeededByKind.forEach(
        (kind, succeeded) -> {
          if (!succeeded) {
            report.accept(new Violation(Promise.LIVENESS, "no " + kind + " succeeded", period));
          }
        });
  }

  /**
   * Returns true if the result of {@code operation} counts in {@code period}. Reads and writes
   * count in every period. Other calls may be refused by design, so they count only in the
   * last-ending element of {@code periods} that contains them. Each process has one period.
   */
  private static boolean isOwnCall(Operation operation, Operation period, List<Operation> periods) {
    return operation.call() instanceof Read
        || operation.call() instanceof Write
        || periods.stream()
            .noneMatch(
                other ->
                    other.completeNanos() > period.completeNanos() && isWithin(operation, other));
  }

  private static boolean isWithin(Operation operation, Operation period) {
    return operation.invokeNanos() >= period.invokeNanos()
        && operation.completeNanos() <= period.completeNanos();
  }

  private static @Nullable String findKind(Call call) {
    return switch (call) {
      case Read _ -> "read";
      case Write _ -> "write";
      case Admin admin when admin.request() instanceof AdminRequest.PromoteDeployments ->
          "promotion";
      case Admin admin when admin.request() instanceof AdminRequest.Rollback -> "rollback";
      case DataCall.Replace _ -> "replace load";
      case DataCall.Revert _ -> "source rollback";
      case DataCall.PrepareCorrection _ -> "preparation of a correction";
      case DataCall.Correction correction when !correction.isRepeat() -> "correction";
      case DataCall.Push _ -> "push";
      case EventCall.PushEvents _ -> "push of events";
      case EventCall.ReadAggregates _ -> "read of aggregates";
      default -> null;
    };
  }
}
