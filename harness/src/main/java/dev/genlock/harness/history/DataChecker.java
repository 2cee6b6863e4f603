package dev.genlock.harness.history;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.harness.history.DataCall.Correction;
import dev.genlock.harness.history.DataCall.Erase;
import dev.genlock.harness.history.DataCall.Lookup;
import dev.genlock.harness.history.DataCall.PrepareCorrection;
import dev.genlock.harness.history.DataCall.Push;
import dev.genlock.harness.history.DataCall.Replace;
import dev.genlock.harness.history.DataCall.Scan;
import dev.genlock.harness.history.DataCall.SetRetention;
import dev.genlock.harness.history.DataCall.StreamRecord;
import dev.genlock.harness.history.KeyModel.WriteOutcomes;
import dev.genlock.harness.history.KeyState.StoredRow;
import dev.genlock.harness.history.Operation.RowRead;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.harness.history.StateSearch.Mismatch;
import dev.genlock.harness.history.Violation.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the {@link DataCall}s. Each key of each source generation must be linearizable under its
 * {@link KeyModel}. The switch of a load is one call on all keys, and is left out unless the load
 * was sealed, so every key shows the same version whenever no switch is running.
 */
final class DataChecker {
  private static final int MAX_LISTED_STATE_COUNT = 4;

  private final History history;
  private final ValueOracle oracle;
  private final Consumer<Violation> report;
  private final SortedMap<GenerationName, SortedMap<Long, KeyModel>> models = new TreeMap<>();
  private final Map<GenerationName, RetentionTimeline> retentions = new HashMap<>();
  private final Map<Long, List<Operation>> erasuresByKey = new HashMap<>();
  private final Map<GenerationName, List<SourceSwitch>> switchesBySource = new HashMap<>();
  private final List<PushResult> pushResults = new ArrayList<>();

  /** The preparations whose order time no event time, floor or served row has explained yet. */
  private final Set<Operation> unexplainedPreparations = new LinkedHashSet<>();

  private @Nullable Operation lastPreparation;

  private record SourceSwitch(VersionTimeline.Switch change, Map<Long, RowWrite> fileRows) {}

  private record PushResult(Operation operation, Push push, List<WriteOutcomes> outcomes) {}

  DataChecker(History history, ValueOracle oracle, Consumer<Violation> report) {
    this.history = history;
    this.oracle = oracle;
    this.report = report;
  }

  void check() {
    forEachCall(Lookup.class, this::checkRefusal);
    forEachCall(Erase.class, this::addErasure);
    new VersionTimeline(history, report).listSwitches().forEach(this::addSwitch);
    forEachCall(
        SetRetention.class, (call, change) -> getRetention(change.source()).addChange(call));
    forEachCall(Replace.class, (_, load) -> addIfFirstLoad(load));
    forEachCall(Replace.class, this::checkAsOfTime);
    forEachCall(
        Lookup.class,
        (operation, lookup) -> lookup.rows().forEach(r -> getModel(r).addLookup(operation, r)));
    forEachCall(
        Scan.class,
        (operation, scan) -> scan.rows().forEach(row -> getModel(row).addScan(operation, row)));
    forEachCall(PrepareCorrection.class, this::addPreparation);
    forEachCall(Correction.class, this::addCorrection);
    forEachCall(Push.class, this::addPush);
    boolean linearizable = true;
    for (var source : models.entrySet()) {
      for (var key : source.getValue().entrySet()) {
        Operation erasure = key.getValue().findEarlyErasure();
        if (erasure != null) {
          String message =
              "it is dated before a stored row of key %d of %s"
                  .formatted(key.getKey(), source.getKey());
          report.accept(new Violation(Promise.P3, message, erasure));
        }
        Mismatch<KeyState> mismatch = key.getValue().findMismatch();
        if (mismatch != null) {
          linearizable = false;
          reportMismatch(source.getKey(), key.getKey(), mismatch);
        }
      }
    }
    if (linearizable) {
      pushResults.forEach(this::checkSupersededCount);
      unexplainedPreparations.forEach(
          preparation -> reportPreparation(preparation, "follows every row of its key"));
    }
  }

  private <C extends DataCall> void forEachCall(Class<C> type, BiConsumer<Operation, C> action) {
    for (Operation operation : history.operations()) {
      if (type.isInstance(operation.call())) {
        action.accept(operation, type.cast(operation.call()));
      }
    }
  }

  private void checkRefusal(Operation operation, Lookup lookup) {
    if (!operation.succeeded()
        && !operation.hasUnknownOutcome()
        && operation.error() != ErrorCode.CLOCK_SKEW) {
      report.accept(new Violation(Promise.P7, "a READY generation was refused", operation));
    }
  }

  private void addIfFirstLoad(Replace load) {
    if (load.version() == 1
        && history.operations().stream()
            .filter(
                operation -> operation.succeeded() && operation.completeNanos() < load.beginNanos())
            .noneMatch(
                operation ->
                    switch (operation.call()) {
                      case Push push -> push.source().name().equals(load.source().name());
                      case Correction correction ->
                          correction.source().name().equals(load.source().name());
                      case Lookup lookup -> hasStoredRow(lookup.rows(), load.source().name());
                      case Scan scan -> hasStoredRow(scan.rows(), load.source().name());
                      default -> false;
                    })) {
      listFedGenerations(load.source()).forEach(fed -> getRetention(fed).addFirstLoad(load));
    }
  }

  /** A read proves a write that was never acknowledged. */
  private boolean hasStoredRow(List<RowRead> rows, String sourceName) {
    return rows.stream()
        .anyMatch(
            row ->
                row.status() != FeatureStatus.NOT_FOUND
                    && oracle.getSource(row.view(), row.generation()).name().equals(sourceName));
  }

  /** A snapshot from before an earlier retention's floor would lack the writes that had expired. */
  private void checkAsOfTime(Operation operation, Replace load) {
    for (GenerationName fed : listFedGenerations(load.source())) {
      long floorMicros = getRetention(fed).getLengthenedFloorMicros(operation.invokeNanos());
      if (operation.succeeded() && load.asOfMicros() < floorMicros) {
        String message =
            "it was sealed although %s lacks the writes before %d".formatted(fed, floorMicros);
        report.accept(new Violation(Promise.DATA_VERSION, message, operation));
      }
    }
  }

  private void addErasure(Operation operation, Erase erase) {
    erase
        .keys()
        .forEach(key -> erasuresByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(operation));
  }

  private void addSwitch(VersionTimeline.Switch change) {
    Map<Long, RowWrite> fileRows = new HashMap<>();
    if (change.load() != null && change.load().call() instanceof Replace load) {
      load.rows().forEach(row -> fileRows.put(row.key(), row));
    }
    switchesBySource
        .computeIfAbsent(change.source(), _ -> new ArrayList<>())
        .add(new SourceSwitch(change, fileRows));
  }

  /** A position must be the least that outranks the served rows and the kept retention floors. */
  private void addPreparation(Operation operation, PrepareCorrection preparation) {
    if (!operation.succeeded()) {
      return;
    }
    Correction correction = preparation.correction();
    long orderMicros = correction.orderMicros();
    long eventMicros = correction.row().eventTimeMicros();
    long nowMicros = operation.completeNanos() / 1000 + history.getClusterTimeErrorMicros();
    if (orderMicros < eventMicros || orderMicros > Math.max(eventMicros, nowMicros)) {
      reportPreparation(operation, "precedes its event time, or is in the future");
    }
    if (lastPreparation != null
        && history.isBefore(lastPreparation.completeNanos(), operation.invokeNanos())
        && ((PrepareCorrection) lastPreparation.call()).correction().number()
            >= correction.number()) {
      reportPreparation(operation, "has no greater number than an earlier correction");
    }
    lastPreparation = operation;
    boolean isExplained = orderMicros == eventMicros;
    for (GenerationName fed : listFedGenerations(correction.source())) {
      RetentionTimeline retention = getRetention(fed);
      if (orderMicros < retention.getLengthenedFloorMicros(operation.invokeNanos())) {
        reportPreparation(operation, "precedes the floor of an earlier retention of " + fed);
      }
      isExplained |= orderMicros <= retention.getHighestFloorMicros(operation.completeNanos());
      getModel(fed, correction.row().key())
          .addPreparation(
              operation,
              correction,
              served -> {
                if (served.orderMicros() == orderMicros) {
                  unexplainedPreparations.remove(operation);
                }
              });
    }
    if (!isExplained) {
      unexplainedPreparations.add(operation);
    }
  }

  private void reportPreparation(Operation operation, String defect) {
    report.accept(new Violation(Promise.P3, "the correction's position " + defect, operation));
  }

  private static StoredRow getStoredRow(Push push, int index) {
    RowWrite row = push.rows().get(index);
    StreamRecord record = push.records().isEmpty() ? null : push.records().get(index);
    return record == null ? new StoredRow(row) : new StoredRow(row, record);
  }

  private void addCorrection(Operation operation, Correction correction) {
    for (GenerationName fed : listFedGenerations(correction.source())) {
      getModel(fed, correction.row().key()).addWrite(operation, new StoredRow(correction));
    }
    if (operation.error() == ErrorCode.CONFLICT
        && listFedGenerations(correction.source()).stream()
            .noneMatch(
                fed ->
                    getModel(fed, correction.row().key()).mayBeOutdated(operation, correction))) {
      report.accept(
          new Violation(
              Promise.LIVENESS,
              "the correction was refused, although no newer data version covers it",
              operation));
    }
  }

  private void addPush(Operation operation, Push push) {
    for (GenerationName fed : listFedGenerations(push.source())) {
      List<WriteOutcomes> outcomes =
          IntStream.range(0, push.rows().size())
              .mapToObj(index -> getStoredRow(push, index))
              .map(row -> getModel(fed, row.row().key()).addWrite(operation, row))
              .toList();
      if (operation.succeeded() && fed.equals(push.source())) {
        pushResults.add(new PushResult(operation, push, outcomes));
      }
    }
  }

  private void checkSupersededCount(PushResult result) {
    long lowestCount = result.outcomes.stream().filter(row -> !row.canBeStored).count();
    List<RowWrite> rows = result.push.rows();
    // A row that one write repeats loses to its own copy.
    long highestCount =
        IntStream.range(0, rows.size())
            .filter(i -> result.outcomes.get(i).canBeSuperseded || rows.indexOf(rows.get(i)) < i)
            .count();
    long count = result.push.supersededRowCount();
    if (count < lowestCount || count > highestCount) {
      String message =
          "supersededRowCount is %d, expected %d to %d".formatted(count, lowestCount, highestCount);
      report.accept(new Violation(Promise.SUPERSEDED_COUNT, message, result.operation));
    }
  }

  private void reportMismatch(GenerationName source, long key, Mismatch<KeyState> mismatch) {
    Operation operation = mismatch.action().operation();
    List<KeyState> states = mismatch.states().stream().limit(MAX_LISTED_STATE_COUNT).toList();
    if (operation.call() instanceof PrepareCorrection || operation.call() instanceof Correction) {
      reportPreparation(operation, "fits no state of %s, such as %s".formatted(source, states));
      return;
    }
    List<RowRead> rows =
        (operation.call() instanceof Scan scan ? scan.rows() : ((Lookup) operation.call()).rows())
            .stream().filter(row -> row.key() == key).distinct().toList();
    Promise promise =
        rows.stream().anyMatch(this::isFromUnsealedLoad) ? Promise.DATA_VERSION : Promise.P3;
    String message =
        "%s returned %s%s, but the possible states of that key include only %s"
            .formatted(
                source,
                rows,
                promise == Promise.DATA_VERSION ? " of a load that was never sealed" : "",
                states);
    report.accept(new Violation(promise, message, operation));
  }

  private boolean isFromUnsealedLoad(RowRead row) {
    return row.status() == FeatureStatus.PRESENT
        && history.operations().stream()
            .filter(load -> !load.succeeded() && load.call() instanceof Replace)
            .flatMap(load -> ((Replace) load.call()).rows().stream())
            .anyMatch(fileRow -> fileRow.key() == row.key() && row.shows(fileRow, oracle));
  }

  private KeyModel getModel(RowRead row) {
    return getModel(oracle.getSource(row.view(), row.generation()), row.key());
  }

  private KeyModel getModel(GenerationName source, long key) {
    return models
        .computeIfAbsent(source, _ -> new TreeMap<>())
        .computeIfAbsent(key, _ -> createModel(source, key));
  }

  private KeyModel createModel(GenerationName source, long key) {
    KeyModel model = new KeyModel(history, oracle, getRetention(source));
    erasuresByKey.getOrDefault(key, List.of()).forEach(model::addErasure);
    getRetention(source).getChanges().forEach(model::addRetentionChange);
    for (SourceSwitch each : switchesBySource.getOrDefault(source, List.of())) {
      model.addSwitch(each.change, each.fileRows.get(key));
    }
    return model;
  }

  private RetentionTimeline getRetention(GenerationName source) {
    return retentions.computeIfAbsent(source, _ -> new RetentionTimeline(history));
  }

  static List<GenerationName> listFedGenerations(GenerationName source) {
    return IntStream.rangeClosed(1, source.number())
        .mapToObj(number -> new GenerationName(source.name(), number))
        .toList();
  }
}
