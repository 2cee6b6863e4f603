package dev.genlock.harness.history;

import dev.genlock.harness.history.Operation.Read;
import dev.genlock.harness.history.Operation.RowRead;
import dev.genlock.harness.history.Violation.Promise;
import java.util.function.Consumer;

/** Checks that a returned row is STALE exactly when it is older than its view allows (P4). */
final class StalenessChecker {
  private final History history;
  private final ValueOracle oracle;
  private final Consumer<Violation> report;

  StalenessChecker(History history, ValueOracle oracle, Consumer<Violation> report) {
    this.history = history;
    this.oracle = oracle;
    this.report = report;
  }

  void check() {
    for (Operation operation : history.operations()) {
      if (operation.call() instanceof Read read) {
        read.rows().forEach(row -> checkRow(operation, row));
      } else if (operation.call() instanceof DataCall.Lookup lookup) {
        lookup.rows().forEach(row -> checkRow(operation, row));
      }
    }
  }

  private void checkRow(Operation operation, RowRead row) {
    long boundMicros = oracle.getMaxStalenessMicros(row.view(), row.generation());
    long lowestAgeMicros = operation.invokeNanos() / 1000 - row.eventTimeMicros();
    long highestAgeMicros = operation.completeNanos() / 1000 - row.eventTimeMicros();
    boolean wrong =
        switch (row.status()) {
          case PRESENT -> lowestAgeMicros - history.getClusterTimeErrorMicros() > boundMicros;
          case STALE -> highestAgeMicros + history.getClusterTimeErrorMicros() <= boundMicros;
          default -> false;
        };
    if (wrong) {
      String message =
          "%s is %d to %d us old, and max_staleness is %d us"
              .formatted(row, lowestAgeMicros, highestAgeMicros, boundMicros);
      report.accept(new Violation(Promise.P4, message, operation));
    }
  }
}
