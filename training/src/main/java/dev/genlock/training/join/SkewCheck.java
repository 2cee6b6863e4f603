package dev.genlock.training.join;

import dev.genlock.core.definition.Aggregation;
import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ErasureIndex;
import dev.genlock.core.manifest.AcceptedGeneration;
import dev.genlock.core.manifest.ManifestFeature;
import dev.genlock.core.manifest.RequestBinding;
import dev.genlock.core.manifest.ViewBinding;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.RequestFieldCodec;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.Timestamps;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.HistoryIndex.Source;
import dev.genlock.history.log.FeatureLog;
import dev.genlock.history.log.ServedRead;
import dev.genlock.history.log.ServedView;
import dev.genlock.history.timeline.EqualSources;
import dev.genlock.history.timeline.HeapBudget;
import dev.genlock.history.timeline.KeyTimeline;
import dev.genlock.history.timeline.RowVersion;
import dev.genlock.history.timeline.SourceTimeline;
import dev.genlock.protocol.serving.LoggedRead;
import dev.genlock.transform.RequestEvaluator;
import dev.genlock.transform.RequestTransform;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes logged vectors with the code of training sets.
 *
 * <p>The history dates a row when its commit begins, and a read sees it from some time in that
 * commit on. A logged row therefore matches if it equals any state of its key near the read, or the
 * last state before those, whose successor may have been slow to commit.
 */
public final class SkewCheck {
  private static final long MARGIN_MICROS = 1_000_000;

  /** Bounds the difference between the cluster times of a client and a store node. */
  private static final long CLOCK_ERROR_MICROS = 100_000;

  private static final int MAX_LISTED_COUNT = 20;

  /** The check shares the heap with a history node. */
  private static final long MAX_TIMELINE_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** A vector has the greatest outcome of its rows. */
  private enum Outcome {
    EQUAL,
    TIMING_SKEW,
    UNCHECKED,
    MISMATCH
  }

  private static final class Vector {
    Outcome outcome = Outcome.EQUAL;
  }

  /** One logged row. */
  private record Item(LoggedRead read, ServedView view, LoggedRead.Row row, Vector vector) {
    long getTimeMicros() {
      return read.timeMicros();
    }
  }

  private final HistoryDirectory directory;
  private final HistoryIndex index;
  private final List<Erasure> erasures;
  private final long deadlineNanos;
  private final List<SkewReport.Mismatch> mismatches = new ArrayList<>();
  private final Map<ServedView, RequestEvaluator> evaluators = new HashMap<>();

  /** After {@code timeout}, the vectors that need a search of nearby states count as unchecked. */
  public SkewCheck(
      HistoryDirectory directory, HistoryIndex index, List<Erasure> erasures, Duration timeout) {
    this.directory = directory;
    this.index = index;
    this.erasures = erasures;
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  public SkewReport checkReads(String deployment, FeatureLog.Sample sample) throws IOException {
    List<Vector> vectors = new ArrayList<>();
    Map<ServedView, List<Item>> itemsByView = new LinkedHashMap<>();
    for (ServedRead served : sample.reads()) {
      for (LoggedRead.Vector logged : served.read().vectors()) {
        vectors.add(new Vector());
        for (int viewIndex = 0; viewIndex < served.views().size(); viewIndex++) {
          Item item =
              new Item(
                  served.read(),
                  served.views().get(viewIndex),
                  logged.rows().get(viewIndex),
                  vectors.getLast());
          if (item.view.binding instanceof RequestBinding binding) {
            recordOutcome(item, checkRequestRow(served, logged, binding, item));
          } else {
            itemsByView.computeIfAbsent(item.view, _ -> new ArrayList<>()).add(item);
          }
        }
      }
    }
    for (Map.Entry<Source, List<Item>> entry : groupBySource(itemsByView).entrySet()) {
      checkSource(entry.getKey(), entry.getValue());
    }
    ToLongFunction<Outcome> count =
        outcome -> vectors.stream().filter(vector -> vector.outcome == outcome).count();
    long uncheckedCount = count.applyAsLong(Outcome.UNCHECKED);
    return new SkewReport(
        deployment,
        vectors.size() - uncheckedCount,
        count.applyAsLong(Outcome.MISMATCH),
        count.applyAsLong(Outcome.TIMING_SKEW),
        uncheckedCount,
        sample.fraction(),
        mismatches);
  }

  private static AcceptedGeneration getGeneration(ServedView view) {
    return Objects.requireNonNull(((ViewBinding) view.binding).findGeneration(view.fingerprint));
  }

  /** The items whose source the history lacks are unchecked. */
  private IdentityHashMap<Source, List<Item>> groupBySource(
      Map<ServedView, List<Item>> itemsByView) {
    IdentityHashMap<Source, List<Item>> itemsBySource = new IdentityHashMap<>();
    itemsByView.forEach(
        (view, items) -> {
          AcceptedGeneration generation = getGeneration(view);
          EqualSources sources =
              new EqualSources(
                  index.sources(),
                  generation.definition().source(),
                  Objects.requireNonNullElse(generation.sourceNumber(), 0));
          for (Item item : items) {
            Source source = sources.findSource(item.getTimeMicros());
            if (source == null) {
              recordOutcome(item, Outcome.UNCHECKED);
            } else {
              itemsBySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(item);
            }
          }
        });
    return itemsBySource;
  }

  private void recordOutcome(Item item, Outcome outcome) {
    if (outcome.compareTo(item.vector.outcome) > 0) {
      item.vector.outcome = outcome;
    }
    if (outcome == Outcome.MISMATCH && mismatches.size() < MAX_LISTED_COUNT) {
      mismatches.add(
          new SkewReport.Mismatch(
              item.read.requestId(),
              Timestamps.toInstant(item.getTimeMicros()),
              item.view.binding.view(),
              item.view.generation));
    }
  }

  /** Recomputes a request view from the logged request fields and inputs. */
  private Outcome checkRequestRow(
      ServedRead served, LoggedRead.Vector vector, RequestBinding binding, Item item) {
    RequestEvaluator evaluator =
        evaluators.computeIfAbsent(
            item.view,
            view ->
                RequestTransform.compile(binding.definition())
                    .createEvaluator(selectFeatures(view)));
    evaluator.setTime(item.getTimeMicros());
    int argument = 0;
    for (ColumnDefinition field : binding.definition().request()) {
      evaluator.setArgument(
          argument++,
          FeatureStatus.PRESENT,
          new RequestFieldCodec(field).getLayout(),
          vector.requestValues().get(item.read.requestFields().indexOf(field.name())),
          0,
          0);
    }
    for (ManifestFeature input : binding.listInputFeatures()) {
      int viewIndex = served.findViewIndex(input.alias(), input.view());
      ServedView view = served.views().get(viewIndex);
      LoggedRead.Row row = vector.rows().get(viewIndex);
      evaluator.setArgument(
          argument++, row.status(), view.layout, row.bytes(), 0, view.getColumn(input.name()));
    }
    evaluator.evaluate();
    return hasEqualFeatures(item, item.view.layout, evaluator.getOutput())
        ? Outcome.EQUAL
        : Outcome.MISMATCH;
  }

  private static BitSet selectFeatures(ServedView view) {
    BitSet features = new BitSet();
    view.featureNames.forEach(name -> features.set(view.definition.findFeatureIndex(name)));
    return features;
  }

  private void checkSource(Source source, List<Item> items) throws IOException {
    Map<ServedView, AggregateJoin> joins = new HashMap<>();
    Map<ServedView, ViewRows> viewRows = new HashMap<>();
    for (ServedView view : items.stream().map(Item::view).distinct().toList()) {
      ViewDefinition definition = getGeneration(view).definition();
      viewRows.put(view, new ViewRows(getGeneration(view)));
      if (definition.isAggregate()) {
        joins.put(view, new AggregateJoin(definition, selectFeatures(view)));
      }
    }
    long lookbackMicros = AggregateJoin.computeLookbackMicros(joins.values());
    long marginMicros =
        MARGIN_MICROS
            + items.stream().mapToLong(item -> item.read.durationMicros()).max().orElseThrow();
    SourceTimeline timeline =
        new SourceTimeline(
            directory,
            index,
            new SourceTimeline.Query(
                source, lookbackMicros, marginMicros, new HeapBudget(MAX_TIMELINE_BYTES)));
    Map<KeyTimeline, List<Item>> itemsByKey =
        items.stream()
            .collect(
                Collectors.groupingBy(
                    item -> timeline.addLookup(item.row.key(), item.getTimeMicros())));
    timeline.readRows();
    Map<ServedView, AggregateJoin.Sweeper> sweepers = new HashMap<>();
    joins.forEach((view, join) -> sweepers.put(view, join.createSweeper()));
    itemsByKey.forEach(
        (key, keyItems) ->
            keyItems.stream()
                .collect(Collectors.groupingBy(Item::view))
                .forEach(
                    (view, viewItems) -> {
                      ViewRows rows = Objects.requireNonNull(viewRows.get(view));
                      AggregateJoin.Sweeper sweeper = sweepers.get(view);
                      if (sweeper == null) {
                        viewItems.forEach(
                            item ->
                                recordOutcome(
                                    item,
                                    checkStates(
                                        item,
                                        key,
                                        micros ->
                                            compareRow(item, source, rows, key.findRow(micros)))));
                      } else {
                        checkAggregates(
                            source.definition(), key, viewItems, sweeper, rows.getLayout());
                      }
                    }));
  }

  /** {@code compareState} returns EQUAL, UNCHECKED or MISMATCH for the state at a time. */
  private Outcome checkStates(Item item, KeyTimeline key, LongFunction<Outcome> compareState) {
    long timeMicros = item.getTimeMicros();
    Outcome outcome = compareState.apply(timeMicros);
    if (outcome == Outcome.EQUAL) {
      return outcome;
    }
    long minMicros = timeMicros - item.read.durationMicros() - MARGIN_MICROS;
    List<Long> times =
        key.listChangeTimes(minMicros, timeMicros + MARGIN_MICROS).stream()
            .flatMap(micros -> Stream.of(micros - 1, micros))
            .sorted(Comparator.comparingLong(micros -> Math.abs(micros - timeMicros)))
            .toList();
    for (long micros : times) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return Outcome.UNCHECKED;
      }
      Outcome other = compareState.apply(micros);
      if (other == Outcome.EQUAL) {
        return Outcome.TIMING_SKEW;
      }
      if (other == Outcome.UNCHECKED
          && micros >= minMicros
          && micros <= timeMicros + CLOCK_ERROR_MICROS) {
        outcome = other;
      }
    }
    return outcome;
  }

  @SuppressWarnings("ReferenceEquality")
  private static Outcome compareRow(
      Item item, Source source, ViewRows rows, byte @Nullable [] sourceRow) {
    if (sourceRow == KeyTimeline.UNKNOWN_ROW) {
      return Outcome.UNCHECKED;
    }
    FeatureStatus status = rows.computeRow(sourceRow, item.getTimeMicros());
    FeatureStatus logged = item.row.status();
    // An expired row is STALE until a sweep removes it.
    boolean mayHaveExpired =
        source.computeExpiredBeforeMicros(item.getTimeMicros()) != Long.MIN_VALUE
            && sourceRow != null
            && !RowHeader.isTombstone(sourceRow, 0);
    boolean isEqual =
        (status == FeatureStatus.PRESENT && logged == status)
            ? hasEqualFeatures(item, rows.getLayout(), rows.getRow())
            : logged == status
                || (mayHaveExpired
                    && status != FeatureStatus.PRESENT
                    && logged != FeatureStatus.PRESENT);
    return isEqual ? Outcome.EQUAL : Outcome.MISMATCH;
  }

  /**
   * One sweep settles most of {@code items}, which are in order of time. The others need a search.
   */
  private void checkAggregates(
      SourceDefinition source,
      KeyTimeline key,
      List<Item> items,
      AggregateJoin.Sweeper sweeper,
      RowLayout layout) {
    List<Item> remaining = new ArrayList<>();
    int segmentId = 0;
    for (Item item : items) {
      KeyTimeline.Events events = key.findEvents(item.getTimeMicros());
      if (events != null && events.segment().id() != segmentId) {
        segmentId = events.segment().id();
        sweeper.startKey(RecordedJoin.convertEvents(source, events.versions()), items.size());
      }
      if (events == null
          || !hasEqualFeatures(
              item, layout, sweeper.computeRow(item.getTimeMicros(), Long.MIN_VALUE, 0))) {
        remaining.add(item);
      }
    }
    for (Item item : remaining) {
      // A search could prove no mismatch, and would use the other items' share of the timeout.
      if (mayHoldErasedIds(source, item)) {
        recordOutcome(item, Outcome.UNCHECKED);
        continue;
      }
      Outcome outcome =
          checkStates(
              item,
              key,
              micros ->
                  compareEvents(item, source, key.findEvents(micros), micros, sweeper, layout));
      recordOutcome(item, outcome == Outcome.EQUAL ? Outcome.TIMING_SKEW : outcome);
    }
  }

  /** A store node placed the windows at some time during the read. A step has at least 1 s. */
  private static Outcome compareEvents(
      Item item,
      SourceDefinition source,
      KeyTimeline.@Nullable Events events,
      long stateMicros,
      AggregateJoin.Sweeper sweeper,
      RowLayout layout) {
    if (events == null) {
      return Outcome.UNCHECKED;
    }
    List<RowVersion> versions =
        events.versions().stream()
            .filter(version -> version.timeMicros() <= stateMicros)
            .map(version -> new RowVersion(Long.MIN_VALUE, version.key(), version.row()))
            .toList();
    sweeper.startKey(RecordedJoin.convertEvents(source, versions), 1);
    long maxMicros = item.getTimeMicros() + CLOCK_ERROR_MICROS;
    long minMicros = item.getTimeMicros() - item.read.durationMicros() - CLOCK_ERROR_MICROS;
    return LongStream.concat(
                LongStream.iterate(
                    minMicros, micros -> micros < maxMicros, micros -> micros + 1_000_000),
                LongStream.of(maxMicros))
            .anyMatch(
                micros ->
                    hasEqualFeatures(item, layout, sweeper.computeRow(micros, Long.MIN_VALUE, 0)))
        ? Outcome.EQUAL
        : Outcome.MISMATCH;
  }

  /** Returns whether an erasure since the read may have nulled the ids of another grouping. */
  private boolean mayHoldErasedIds(SourceDefinition source, Item item) {
    return source.requireEvents().listOtherEntities().stream()
        .anyMatch(
            entity ->
                erasures.stream()
                    .anyMatch(
                        erasure ->
                            erasure.getUnqualifiedName().equals(entity.name())
                                && ErasureIndex.mayPrecede(
                                    item.getTimeMicros(), erasure.timeMicros())));
  }

  /**
   * {@code row} has all features. Those that an aggregate's watermark withheld are not compared.
   */
  private static boolean hasEqualFeatures(Item item, RowLayout layout, byte[] row) {
    for (String name : item.view.featureNames) {
      int column = item.view.definition.findFeatureIndex(name);
      Aggregation aggregation = item.view.definition.features().get(column).aggregation();
      FeatureStatus status = item.view.getStatus(item.row, name);
      if (aggregation != null
          && (status == FeatureStatus.STALE || status == FeatureStatus.INCOMPLETE)) {
        continue;
      }
      Object logged = item.view.getValue(item.row, name);
      Object computed = layout.getValue(row, 0, column);
      Duration halfLife = aggregation == null ? null : aggregation.halfLife();
      boolean isEqual =
          (halfLife != null && logged instanceof Number first && computed instanceof Number second)
              ? isWithinDecay(
                  first.doubleValue(), second.doubleValue(), item.read.durationMicros(), halfLife)
              : Objects.deepEquals(convertList(logged), convertList(computed));
      if (!isEqual || status != layout.getStatus(row, 0, column)) {
        return false;
      }
    }
    return true;
  }

  /** The elements of a list may be arrays. */
  private static @Nullable Object convertList(@Nullable Object value) {
    return value instanceof List<?> list ? list.toArray() : value;
  }

  /** A decayed sum depends on the store node's exact time, which no client knows. */
  private static boolean isWithinDecay(
      double logged, double computed, long durationMicros, Duration halfLife) {
    double periods =
        (durationMicros + 2.0 * CLOCK_ERROR_MICROS) / TimeUnit.MICROSECONDS.convert(halfLife);
    return Math.abs(logged - computed)
        <= Math.abs(computed) * (Math.pow(2, periods) - 1 + Math.ulp(1f));
  }
}
