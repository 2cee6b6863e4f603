package dev.genlock.harness.bench;

import dev.genlock.client.ClientOptions;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.harness.history.HistoryClock;
import dev.genlock.harness.verify.CallerGroup;
import dev.genlock.harness.verify.CallerLoad;
import dev.genlock.harness.verify.HistoryReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The scenario of {@code genlock verify} beside a benchmark, and the check of its history. Its
 * callers share the benchmark's cluster, but have their own views and deployments.
 */
public final class HistoryCheck implements AutoCloseable {
  /** The checker holds every call in memory, and a capacity search can take many minutes. */
  private static final CallerLoad LOAD = new CallerLoad(1000, 2, 1000, 1, 200);

  // A cluster that is given by its addresses may hold the definitions of an earlier check.
  private final String prefix = "check" + Long.toString(System.currentTimeMillis(), 36);
  private final Consumer<String> progress;
  private final Path historyPath;
  private final CallerGroup callers;
  private boolean callersClosed;

  /** The number of recorded calls, and the promises that they break. */
  public record Result(long callCount, List<String> violations) {}

  /** Returns when the scenario's deployments are promoted. */
  HistoryCheck(List<Address> addresses, ClientOptions options, Consumer<String> progress) {
    this.progress = progress;
    progress.accept("Recording a history of " + LOAD);
    try {
      historyPath = Files.createTempFile("genlock-history-", ".jsonl");
      callers =
          new CallerGroup(
              new CallerGroup.Settings(
                  "bench",
                  prefix,
                  addresses,
                  options,
                  HistoryClock.create(),
                  Duration.ZERO,
                  historyPath),
              LOAD);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    try {
      callers.startOperator(_ -> {});
    } catch (RuntimeException error) {
      close();
      throw error;
    }
  }

  /** Makes the final calls and checks the history. Its file is kept only after a violation. */
  Result finish() {
    List<String> violations = new ArrayList<>();
    try {
      callers.finish();
    } catch (GenlockException error) {
      violations.add(error.getMessage());
    }
    close();
    try {
      HistoryReport report = HistoryReport.checkFiles(List.of(historyPath), prefix);
      violations.addAll(report.violations());
      if (violations.isEmpty()) {
        Files.delete(historyPath);
      } else {
        progress.accept("The history is in %s, with prefix %s".formatted(historyPath, prefix));
      }
      return new Result(
          report.callCounts().values().stream().mapToLong(count -> count).sum(), violations);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public void close() {
    if (!callersClosed) {
      callersClosed = true;
      try {
        callers.close();
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }
}
