package dev.genlock.harness.history;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.harness.history.Operation.Write;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Measures how far a source generation certainly was behind the newer generations of its source,
 * key by key. A key with a tombstone in either generation is left out.
 */
final class SourceLag {
  private final History history;
  private final SortedMap<GenerationName, Map<Long, RunningMaximum>> savedEventTimes =
      new TreeMap<>();
  private final Map<GenerationName, Map<Long, RunningMaximum>> sentEventTimes = new HashMap<>();
  private final Set<RowId> deletedRows = new HashSet<>();

  private record RowId(GenerationName source, long key) {}

  SourceLag(History history) {
    this.history = history;
    List<Operation> writes =
        history.operations().stream()
            .filter(operation -> operation.call() instanceof Write)
            .filter(operation -> operation.succeeded() || operation.hasUnknownOutcome())
            .toList();
    writes.stream()
        .filter(Operation::succeeded)
        .forEach(write -> addRows(savedEventTimes, write, write.completeNanos()));
    writes.stream()
        .sorted(Comparator.comparingLong(Operation::invokeNanos))
        .forEach(write -> addRows(sentEventTimes, write, write.invokeNanos()));
  }

  /**
   * Returns the largest lead of a row that a newer generation had saved before {@code command} over
   * the newest one that was sent to {@code source} for its key until the command's end.
   */
  long computeLagMicros(GenerationName source, Operation command) {
    long latestNanos = command.completeNanos() + 4 * history.clockUncertaintyNanos() + 1;
    Map<Long, RunningMaximum> sentByKey = sentEventTimes.getOrDefault(source, Map.of());
    long lagMicros = 0;
    for (var newer : savedEventTimes.tailMap(source).entrySet()) {
      if (!newer.getKey().name().equals(source.name()) || newer.getKey().equals(source)) {
        continue;
      }
      for (var saved : newer.getValue().entrySet()) {
        long key = saved.getKey();
        RunningMaximum sent = sentByKey.get(key);
        long sentMicros = sent == null ? RunningMaximum.NONE : sent.getMaximumBefore(latestNanos);
        if (!deletedRows.contains(new RowId(source, key))
            && !deletedRows.contains(new RowId(newer.getKey(), key))) {
          long savedMicros = saved.getValue().getMaximumBefore(command.invokeNanos());
          lagMicros = Math.max(lagMicros, savedMicros - sentMicros);
        }
      }
    }
    return lagMicros;
  }

  private void addRows(
      Map<GenerationName, Map<Long, RunningMaximum>> eventTimes,
      Operation operation,
      long timeNanos) {
    Write write = (Write) operation.call();
    for (RowWrite row : write.rows()) {
      if (row.deleted()) {
        deletedRows.add(new RowId(write.source(), row.key()));
      } else {
        eventTimes
            .computeIfAbsent(write.source(), _ -> new HashMap<>())
            .computeIfAbsent(row.key(), _ -> new RunningMaximum(history))
            .add(timeNanos, row.eventTimeMicros());
      }
    }
  }
}
