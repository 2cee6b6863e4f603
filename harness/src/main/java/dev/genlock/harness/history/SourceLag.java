package dev.genlock.harness.history;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.history.Operation.Admin;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.harness.history.Operation.Write;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Measures how far a source generation certainly was behind the newer generations of its source,
 * key by key. A tombstone counts as a row, unless both generations may lack the key. Rows up to the
 * time of a declaration of completeness do not count, nor does a write that was refused.
 */
final class SourceLag {
  private final History history;
  private final List<Operation> declarations;
  private final SortedMap<GenerationName, Map<Long, RunningMaximum>> savedEventTimes =
      new TreeMap<>();
  private final Map<GenerationName, Map<Long, RunningMaximum>> sentEventTimes = new HashMap<>();
  private final Map<GenerationName, Map<Long, RunningMaximum>> sentDeleteTimes = new HashMap<>();

  SourceLag(History history) {
    this.history = history;
    declarations =
        history.operations().stream()
            .filter(
                operation ->
                    operation.succeeded()
                        && operation.call() instanceof Admin admin
                        && admin.request() instanceof AdminRequest.DeclareComplete)
            .sorted(Comparator.comparingLong(Operation::invokeNanos))
            .toList();
    List<Operation> writes =
        history.operations().stream()
            .filter(operation -> operation.call() instanceof Write)
            .filter(write -> write.succeeded() || write.hasUnknownOutcome())
            .toList();
    writes.stream()
        .filter(Operation::succeeded)
        .forEach(write -> addRows(savedEventTimes, write, write.completeNanos(), _ -> true));
    writes.stream()
        .sorted(Comparator.comparingLong(Operation::invokeNanos))
        .forEach(
            write -> {
              addRows(sentEventTimes, write, write.invokeNanos(), _ -> true);
              addRows(sentDeleteTimes, write, write.invokeNanos(), RowWrite::deleted);
            });
  }

  /**
   * Returns the largest lead of a row that a newer generation had saved before {@code command} over
   * the newest one that was sent to {@code source} for its key until the command's end.
   */
  long computeLagMicros(GenerationName source, Operation command) {
    long latestNanos = command.completeNanos() + 4 * history.clockUncertaintyNanos() + 1;
    long declaredMicros = findDeclaredMicros(source, command);
    long lagMicros = 0;
    for (var newer : savedEventTimes.tailMap(source).entrySet()) {
      if (!newer.getKey().name().equals(source.name()) || newer.getKey().equals(source)) {
        continue;
      }
      for (var saved : newer.getValue().entrySet()) {
        long key = saved.getKey();
        long sentMicros = getMaximum(sentEventTimes, source, key, latestNanos);
        if (hasLiveRow(source, key, command, latestNanos)
            || hasLiveRow(newer.getKey(), key, command, latestNanos)) {
          long savedMicros = saved.getValue().getMaximumBefore(command.invokeNanos());
          if (savedMicros > declaredMicros) {
            lagMicros = Math.max(lagMicros, savedMicros - sentMicros);
          }
        }
      }
    }
    return lagMicros;
  }

  /**
   * Returns whether a row that was saved before {@code command} is newer than every sent delete.
   */
  private boolean hasLiveRow(GenerationName source, long key, Operation command, long latestNanos) {
    return getMaximum(savedEventTimes, source, key, command.invokeNanos())
        > getMaximum(sentDeleteTimes, source, key, latestNanos);
  }

  private static long getMaximum(
      Map<GenerationName, Map<Long, RunningMaximum>> eventTimes,
      GenerationName source,
      long key,
      long beforeNanos) {
    RunningMaximum maximum = eventTimes.getOrDefault(source, Map.of()).get(key);
    return maximum == null ? RunningMaximum.NONE : maximum.getMaximumBefore(beforeNanos);
  }

  private void addRows(
      Map<GenerationName, Map<Long, RunningMaximum>> eventTimes,
      Operation operation,
      long timeNanos,
      Predicate<RowWrite> isIncluded) {
    Write write = (Write) operation.call();
    for (RowWrite row : write.rows()) {
      if (isIncluded.test(row)) {
        eventTimes
            .computeIfAbsent(write.source(), _ -> new HashMap<>())
            .computeIfAbsent(row.key(), _ -> new RunningMaximum(history))
            .add(timeNanos, row.eventTimeMicros());
      }
    }
  }

  /**
   * Returns the time of the operator's last declaration for {@code source} before {@code command}.
   */
  private long findDeclaredMicros(GenerationName source, Operation command) {
    long untilMicros = Long.MIN_VALUE;
    for (Operation operation : declarations) {
      if (operation.invokeNanos() < command.invokeNanos()
          && ((Admin) operation.call()).request() instanceof AdminRequest.DeclareComplete request
          && request.sources().contains(source.toString())) {
        untilMicros =
            request.until() == null
                ? operation.completeNanos() / 1000
                : Timestamps.toMicros(request.until());
      }
    }
    return untilMicros;
  }
}
