package dev.genlock.harness.history;

import dev.genlock.core.row.FeatureStatus;
import dev.genlock.harness.history.EventCall.AggregateRow;
import dev.genlock.harness.history.EventCall.CheckpointEvents;
import dev.genlock.harness.history.EventCall.EraseCustomer;
import dev.genlock.harness.history.EventCall.EventRow;
import dev.genlock.harness.history.EventCall.Grouping;
import dev.genlock.harness.history.EventCall.LengthenRetention;
import dev.genlock.harness.history.EventCall.PushEvents;
import dev.genlock.harness.history.EventCall.ReadAggregates;
import dev.genlock.harness.history.EventCall.Snapshot;
import dev.genlock.harness.history.EventCall.SwitchEvents;
import dev.genlock.harness.history.Violation.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks every read of aggregates. Its values must follow from the events that it lists. One data
 * version and one window start that were possible during the read must explain its status, and
 * which version of each event it lists or omits.
 */
final class EventChecker {
  /** What is known of one version of an event in one grouping. */
  private static final class Write {
    final EventRow row;
    long invokeNanos = Long.MAX_VALUE;

    /** When it was acknowledged, or else first read. */
    long knownNanos = Long.MAX_VALUE;

    Write(EventRow row) {
      this.row = row;
    }
  }

  private record GroupingKey(Grouping grouping, long key) {}

  private final History history;
  private final Consumer<Violation> report;
  private final Map<Long, EventRow> rowsByTag = new HashMap<>();

  /** The pushed versions of each key, by event id and then by tag. */
  private final Map<GroupingKey, Map<Long, Map<Long, Write>>> writes = new HashMap<>();

  private final List<Operation> switches = new ArrayList<>();
  private final List<Operation> erasures = new ArrayList<>();
  private final List<Operation> checkpoints = new ArrayList<>();
  private final List<Operation> pushes = new ArrayList<>();
  private @Nullable Operation lengthening;

  EventChecker(History history, Consumer<Violation> report) {
    this.history = history;
    this.report = report;
  }

  void check() {
    history.operations().forEach(this::indexChange);
    for (Operation operation : history.operations()) {
      if (operation.call() instanceof ReadAggregates read) {
        read.rows().forEach(row -> recordSeenWrites(operation, read, row));
      }
    }
    for (Operation operation : history.operations()) {
      if (operation.call() instanceof ReadAggregates read) {
        read.rows().forEach(row -> checkRow(operation, read, row));
      }
    }
  }

  private void indexChange(Operation operation) {
    switch (operation.call()) {
      case PushEvents push -> {
        pushes.add(operation);
        push.rows().forEach(row -> indexWrite(operation, row));
      }
      case SwitchEvents change when operation.succeeded() -> {
        switches.add(operation);
        change.target().rows().forEach(row -> rowsByTag.put(row.tag(), row));
      }
      case EraseCustomer _ -> erasures.add(operation);
      case CheckpointEvents _ -> checkpoints.add(operation);
      case LengthenRetention _ -> lengthening = operation;
      default -> {}
    }
  }

  private void indexWrite(Operation push, EventRow row) {
    rowsByTag.put(row.tag(), row);
    for (Grouping grouping : Grouping.values()) {
      Write write =
          writes
              .computeIfAbsent(
                  new GroupingKey(grouping, row.getKey(grouping)), _ -> new TreeMap<>())
              .computeIfAbsent(row.id(), _ -> new TreeMap<>())
              .computeIfAbsent(row.tag(), _ -> new Write(row));
      write.invokeNanos = Math.min(write.invokeNanos, push.invokeNanos());
      if (push.succeeded()) {
        write.knownNanos = Math.min(write.knownNanos, push.completeNanos());
      }
    }
  }

  private void recordSeenWrites(Operation operation, ReadAggregates read, AggregateRow row) {
    for (long tag : row.tags()) {
      EventRow seen = rowsByTag.get(Math.abs(tag));
      Write write =
          seen == null
              ? null
              : listWrites(read, row).getOrDefault(seen.id(), Map.of()).get(seen.tag());
      if (write != null) {
        write.knownNanos = Math.min(write.knownNanos, operation.completeNanos());
      }
    }
  }

  private Map<Long, Map<Long, Write>> listWrites(ReadAggregates read, AggregateRow row) {
    return writes.getOrDefault(new GroupingKey(read.grouping(), row.key()), Map.of());
  }

  private void checkRow(Operation operation, ReadAggregates read, AggregateRow row) {
    String defect = findWatermarkDefect(operation, read, row);
    Promise promise = Promise.P4;
    if (defect == null && row.status() == FeatureStatus.PRESENT) {
      defect = findValueDefect(read, row);
      promise = Promise.P2;
    }
    if (defect == null && row.status() != FeatureStatus.STALE) {
      defect = findSetDefect(operation, read, row);
      promise = row.status() == FeatureStatus.PRESENT ? Promise.P3 : Promise.P4;
    }
    if (defect != null) {
      ReadAggregates failed = new ReadAggregates(read.grouping(), read.generation(), List.of(row));
      report.accept(
          new Violation(
              promise,
              defect,
              new Operation(
                  operation.caller(),
                  operation.invokeNanos(),
                  operation.completeNanos(),
                  failed,
                  null)));
    }
  }

  private @Nullable String findWatermarkDefect(
      Operation operation, ReadAggregates read, AggregateRow row) {
    long statedMicros = 0;
    long newestMicros = 0;
    for (Operation other : checkpoints) {
      if (mayPrecede(other, operation) && other.call() instanceof CheckpointEvents checkpoint) {
        statedMicros = Math.max(statedMicros, checkpoint.watermarkMicros());
        // Until the first event, max_idle counts from the first checkpoint.
        newestMicros = newestMicros == 0 ? getLatestMicros(other) : newestMicros;
      }
    }
    for (Operation other : switches) {
      if (mayPrecede(other, operation)) {
        statedMicros = Math.max(statedMicros, getTarget(other).asOfMicros());
        newestMicros = Math.max(newestMicros, getTarget(other).asOfMicros());
      }
    }
    for (Operation other : pushes) {
      if (mayPrecede(other, operation) && other.call() instanceof PushEvents push) {
        newestMicros =
            push.rows().stream().mapToLong(EventRow::eventMicros).reduce(newestMicros, Math::max);
      }
    }
    long maxMicros = Math.min(statedMicros, newestMicros + toMicros(EventOracle.MAX_IDLE));
    if (row.watermarkMicros() > maxMicros) {
      return "the watermark is ahead of its input, expected at most " + maxMicros;
    }
    Duration bound = EventOracle.getMaxStaleness(read.generation());
    long boundMicros = bound == null ? Long.MAX_VALUE : toMicros(bound);
    boolean isRight =
        row.status() == FeatureStatus.STALE
            ? getLatestMicros(operation) - row.watermarkMicros() > boundMicros
            : getEarliestMicros(operation) - row.watermarkMicros() <= boundMicros;
    return isRight ? null : "the status does not match the age of the watermark";
  }

  private @Nullable String findValueDefect(ReadAggregates read, AggregateRow row) {
    Map<Long, EventRow> rows = new HashMap<>();
    for (long tag : row.tags()) {
      EventRow listed = rowsByTag.get(Math.abs(tag));
      if (listed == null || listed.deleted() || listed.getKey(read.grouping()) != row.key()) {
        return "no event of the key has the tag " + tag;
      }
      rows.put(tag, listed);
    }
    if (rows.values().stream().map(EventRow::id).distinct().count() != row.tags().size()) {
      return "an event counts twice";
    }
    List<String> expected = EventOracle.computeValues(rows);
    return expected.equals(row.values()) ? null : "the listed events have the values " + expected;
  }

  private @Nullable String findSetDefect(
      Operation operation, ReadAggregates read, AggregateRow row) {
    long windowMicros = toMicros(EventOracle.WINDOWS.get(read.generation() - 1));
    long step = EventOracle.STEP_MICROS;
    List<String> defects = new ArrayList<>();
    for (Snapshot snapshot : listPossibleSnapshots(operation)) {
      long startMicros = Math.floorDiv(getEarliestMicros(operation) - windowMicros, step) * step;
      for (; startMicros <= getLatestMicros(operation) - windowMicros; startMicros += step) {
        String defect = findCoverageDefect(operation, row, snapshot, startMicros);
        if (defect == null && row.status() == FeatureStatus.PRESENT) {
          defect = findEventDefect(operation, read, row, snapshot, startMicros);
        }
        if (defect == null) {
          return null;
        }
        defects.add(
            "in data version %d from %d, %s".formatted(snapshot.version(), startMicros, defect));
      }
    }
    return String.join("; ", defects);
  }

  private List<Snapshot> listPossibleSnapshots(Operation read) {
    List<Snapshot> snapshots =
        new ArrayList<>(List.of(new Snapshot(0, Long.MIN_VALUE, Long.MIN_VALUE, List.of())));
    for (Operation change : switches) {
      if (precedes(change, read)) {
        snapshots.clear();
      }
      if (mayPrecede(change, read)) {
        snapshots.add(getTarget(change));
      }
    }
    return snapshots;
  }

  private @Nullable String findCoverageDefect(
      Operation read, AggregateRow row, Snapshot snapshot, long startMicros) {
    long inputMicros = ((CheckpointEvents) checkpoints.getFirst().call()).sinceMicros();
    long sinceMicros =
        snapshot.asOfMicros() < inputMicros
            ? Math.max(inputMicros, snapshot.completeSinceMicros())
            : snapshot.completeSinceMicros();
    boolean isComplete = row.status() == FeatureStatus.PRESENT;
    if (lengthening != null
        && (isComplete ? precedes(lengthening, read) : mayPrecede(lengthening, read))) {
      long changeMicros =
          isComplete ? getEarliestMicros(lengthening) : getLatestMicros(lengthening);
      // A later snapshot brings back the events that the shorter retention has removed.
      if (snapshot.asOfMicros() < changeMicros) {
        sinceMicros = Math.max(sinceMicros, changeMicros - toMicros(EventOracle.SHORT_RETENTION));
      }
    }
    return isComplete == (startMicros >= sinceMicros)
        ? null
        : "the source is complete since " + sinceMicros;
  }

  private @Nullable String findEventDefect(
      Operation operation,
      ReadAggregates read,
      AggregateRow row,
      Snapshot snapshot,
      long startMicros) {
    Map<Long, Long> listedTags = new HashMap<>();
    row.tags()
        .forEach(
            tag -> listedTags.put(Objects.requireNonNull(rowsByTag.get(Math.abs(tag))).id(), tag));
    Map<Long, Set<Long>> allowedTags = new TreeMap<>();
    listedTags.keySet().forEach(id -> allowedTags.put(id, Set.of(0L)));
    for (EventRow loaded : snapshot.rows()) {
      if (loaded.getKey(read.grouping()) == row.key() && loaded.eventMicros() >= startMicros) {
        allowedTags.put(loaded.id(), listShownTags(operation, read.grouping(), loaded));
      }
    }
    listWrites(read, row)
        .forEach(
            (id, versions) -> {
              long eventMicros = versions.values().iterator().next().row.eventMicros();
              if (eventMicros >= startMicros && eventMicros > snapshot.asOfMicros()) {
                allowedTags.put(
                    id,
                    listAllowedTags(operation, read.grouping(), List.copyOf(versions.values())));
              }
            });
    for (Map.Entry<Long, Set<Long>> allowed : allowedTags.entrySet()) {
      long tag = listedTags.getOrDefault(allowed.getKey(), 0L);
      if (!allowed.getValue().contains(tag)) {
        return "event %d has the tag %d, expected one of %s"
            .formatted(allowed.getKey(), tag, allowed.getValue());
      }
    }
    return null;
  }

  /**
   * Returns the tags that {@code read} may return for the event whose pushes are {@code versions}.
   * The tag 0 stands for an absent event.
   */
  private Set<Long> listAllowedTags(Operation read, Grouping grouping, List<Write> versions) {
    long knownMicros =
        versions.stream()
            .filter(write -> history.isBefore(write.knownNanos, read.invokeNanos()))
            .mapToLong(write -> write.row.createdMicros())
            .max()
            .orElse(Long.MIN_VALUE);
    Set<Long> tags = new TreeSet<>();
    if (knownMicros == Long.MIN_VALUE) {
      tags.add(0L);
    }
    for (Write write : versions) {
      if (write.row.createdMicros() >= knownMicros
          && !history.isBefore(read.completeNanos(), write.invokeNanos)) {
        tags.addAll(listShownTags(read, grouping, write.row));
      }
    }
    return tags;
  }

  /** Returns the tags that a read may show while {@code row} is the winning version. */
  private Set<Long> listShownTags(Operation read, Grouping grouping, EventRow row) {
    if (row.deleted()) {
      return Set.of(0L);
    }
    long erasedTag = grouping == Grouping.CUSTOMER ? 0 : -row.tag();
    Set<Long> tags = Set.of(row.tag());
    for (Operation other : erasures) {
      if (other.call() instanceof EraseCustomer(long customer, long timeMicros)
          && customer == row.customer()
          && timeMicros >= row.eventMicros()) {
        if (precedes(other, read)) {
          return Set.of(erasedTag);
        } else if (mayPrecede(other, read)) {
          tags = Set.of(row.tag(), erasedTag);
        }
      }
    }
    return tags;
  }

  private boolean precedes(Operation change, Operation read) {
    return history.isBefore(change.completeNanos(), read.invokeNanos());
  }

  private boolean mayPrecede(Operation change, Operation read) {
    return !history.isBefore(read.completeNanos(), change.invokeNanos());
  }

  private long getEarliestMicros(Operation operation) {
    return operation.invokeNanos() / 1000 - history.getClusterTimeErrorMicros();
  }

  private long getLatestMicros(Operation operation) {
    return operation.completeNanos() / 1000 + history.getClusterTimeErrorMicros();
  }

  private static Snapshot getTarget(Operation change) {
    return ((SwitchEvents) change.call()).target();
  }

  private static long toMicros(Duration duration) {
    return TimeUnit.MICROSECONDS.convert(duration);
  }
}
