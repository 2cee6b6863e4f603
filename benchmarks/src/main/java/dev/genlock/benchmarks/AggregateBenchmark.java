package dev.genlock.benchmarks;

import static dev.genlock.benchmarks.BenchmarkEvents.END_MICROS;

import dev.genlock.aggregate.Accumulator;
import dev.genlock.aggregate.Aggregate;
import dev.genlock.aggregate.AggregateResult;
import dev.genlock.aggregate.Event;
import dev.genlock.aggregate.Summary;
import dev.genlock.aggregate.VisibilitySweep;
import dev.genlock.aggregate.Window;
import dev.genlock.aggregate.WindowScan;
import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.definition.ValueType;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Times windowed aggregates on one thread. The <i>view</i> is a sum, a variance, a maximum and a
 * filtered count over 1h, 7d and 90d. Each line gives the best, median and worst of five rounds.
 */
public final class AggregateBenchmark {
  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final long SPAN_MICROS = TimeUnit.DAYS.toMicros(90);

  private final List<Aggregate> view = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom();
  private final AggregateResult result = new AggregateResult();
  private final Event event = new Event();
  private long checksum;

  private AggregateBenchmark() {
    for (Duration length : List.of(Duration.ofHours(1), Duration.ofDays(7), Duration.ofDays(90))) {
      view.add(createAggregate(AggregateFunction.SUM, length));
      view.add(createAggregate(AggregateFunction.VARIANCE, length));
      view.add(createAggregate(AggregateFunction.MAX, length));
      view.add(createAggregate(AggregateFunction.COUNT, length));
    }
  }

  /** With {@code --functions-first}, the view runs in a JVM that has compiled every function. */
  public static void main(String[] arguments) {
    AggregateBenchmark benchmark = new AggregateBenchmark();
    boolean areFunctionsFirst = List.of(arguments).contains("--functions-first");
    if (areFunctionsFirst) {
      benchmark.measureFunctions();
    }
    benchmark.measureScans("view", benchmark.view, new BenchmarkEvents(1_000_000, 10, SPAN_MICROS));
    benchmark.measureScans("view", benchmark.view, new BenchmarkEvents(200_000, 64, SPAN_MICROS));
    benchmark.measureSummaries("view", benchmark.view, 1, 5_000_000);
    benchmark.measureSummaries("view", benchmark.view, 10_000, 1000);
    benchmark.measureSweep(10, 1);
    benchmark.measureSweep(100, 1);
    benchmark.measureSweep(100, 100);
    benchmark.measureSweep(10_000, 10_000);
    benchmark.measureRepair();
    if (!areFunctionsFirst) {
      benchmark.measureFunctions();
    }
    System.out.println("checksum " + benchmark.checksum);
  }

  private void measureFunctions() {
    BenchmarkEvents events = new BenchmarkEvents(1000, 64, SPAN_MICROS);
    for (AggregateFunction function : AggregateFunction.values()) {
      List<Aggregate> aggregates = List.of(createAggregate(function, Duration.ofDays(90)));
      measureScans(function.toString(), aggregates, events);
      measureSummaries(function.toString(), aggregates, 1, 50_000);
    }
  }

  private void measureScans(String name, List<Aggregate> aggregates, BenchmarkEvents events) {
    WindowScan[] scans = aggregates.stream().map(WindowScan::new).toArray(WindowScan[]::new);
    String keys = " of %d keys with %d events".formatted(events.keyCount, events.eventCount);
    if (scans.length > 1) {
      measureNanos(
          "memory fetch" + keys,
          50_000,
          index -> {
            events.selectKey(random.nextInt(events.keyCount));
            checksum += events.touchEvents();
          });
    }
    measureNanos(
        name + ": scan" + keys,
        scans.length > 1 ? 50_000 : 10_000,
        index -> {
          events.selectKey(random.nextInt(events.keyCount));
          checksum += events.touchEvents(); // Stands for the store's prefetch of the record.
          for (int i = 0; i < scans.length; i++) {
            events.selectAggregate(i);
            scans[i].read(events, END_MICROS, result);
            checksum += result.getValueCount();
          }
        });
  }

  private void measureSummaries(
      String name, List<Aggregate> aggregates, int keyCount, int eventCount) {
    BenchmarkEvents events = new BenchmarkEvents(keyCount, eventCount, SPAN_MICROS);
    Summary[][] summaries = new Summary[keyCount][aggregates.size()];
    String keys = " of %d keys with %d events".formatted(keyCount, eventCount);
    Stopwatch stopwatch = new Stopwatch();
    for (int key = 0; key < keyCount; key++) {
      events.selectKey(key);
      for (int i = 0; i < aggregates.size(); i++) {
        events.selectAggregate(i);
        summaries[key][i] = buildSummary(aggregates.get(i), events);
        checkAgainstScan(aggregates.get(i), summaries[key][i], events);
      }
    }
    System.out.printf(
        "%s: build and check%s: %.0f ns/event%n",
        name, keys, stopwatch.getSeconds() * 1e9 / keyCount / eventCount);
    if (keyCount > 1) {
      measureNanos(
          "memory fetch of the summaries" + keys,
          50_000,
          index -> prefetchSummaries(summaries[random.nextInt(keyCount)]));
    }
    measureNanos(
        name + ": summary read" + keys,
        50_000,
        index -> {
          Summary[] key = prefetchSummaries(summaries[random.nextInt(keyCount)]);
          for (int i = 0; i < key.length; i++) {
            key[i].read(aggregates.get(i), END_MICROS, result);
            checksum += result.getValueCount();
          }
        });
    long[] nextId = {0};
    for (long delayMicros : new long[] {0, SPAN_MICROS / 180}) {
      measureNanos(
          name + (delayMicros == 0 ? ": insert" : ": insert 12h late") + keys,
          20_000,
          index -> {
            events.readEvent(random.nextInt(Math.min(eventCount, 4096)), 0, event);
            event.setIdentity(END_MICROS - delayMicros, ++nextId[0]);
            for (Summary summary : prefetchSummaries(summaries[random.nextInt(keyCount)])) {
              summary.insert(event);
            }
          });
    }
  }

  private Summary[] prefetchSummaries(Summary[] summaries) {
    for (Summary summary : summaries) {
      checksum += summary.prefetch();
    }
    return summaries;
  }

  private void measureSweep(int eventCount, int labelCount) {
    BenchmarkEvents events = new BenchmarkEvents(100_000 / eventCount, eventCount, SPAN_MICROS);
    VisibilitySweep sweep = new VisibilitySweep(view);
    measureNanos(
        "view: sweep of a key with %d events and %d labels".formatted(eventCount, labelCount),
        events.keyCount,
        key -> {
          events.selectKey(key);
          sweep.startKey(events, labelCount);
          for (int label = labelCount - 1; label >= 0; label--) {
            sweep.advanceTo(END_MICROS - SPAN_MICROS / labelCount * label);
            for (int i = 0; i < view.size(); i++) {
              sweep.read(i, result);
              checksum += result.getValueCount();
            }
          }
        });
  }

  private void measureRepair() {
    Aggregate aggregate = createAggregate(AggregateFunction.MAX, Duration.ofDays(90));
    BenchmarkEvents events = new BenchmarkEvents(1, 3_600_000, HOUR_MICROS);
    Summary summary = buildSummary(aggregate, events);
    measureNanos(
        "max: repair of a tile with 3600000 events, in slices of 4096",
        1,
        index -> {
          summary.insert(event.setIdentity(END_MICROS, -1).setDouble(1e6));
          summary.retract(event);
          while (!summary.repair(events, 4096)) {
            checksum++;
          }
        });
    checkAgainstScan(aggregate, summary, events);
  }

  private Summary buildSummary(Aggregate aggregate, BenchmarkEvents events) {
    Summary summary = aggregate.accumulator().createSummary();
    long startMicros = aggregate.window().getStartMicros(END_MICROS);
    summary.discardBefore(startMicros);
    events.seekToEnd();
    while (events.readPrevious(event) && event.getTimeMicros() >= startMicros) {
      summary.insert(event);
    }
    return summary;
  }

  private void checkAgainstScan(Aggregate aggregate, Summary summary, BenchmarkEvents events) {
    AggregateResult expected = new AggregateResult();
    new WindowScan(aggregate).read(events, END_MICROS, expected);
    boolean isEqual =
        summary.read(aggregate, END_MICROS, result) == Summary.ReadOutcome.COMPLETE
            && result.getStatus() == expected.getStatus()
            && result.getValueCount() == expected.getValueCount();
    for (int i = 0; isEqual && i < result.getValueCount(); i++) {
      isEqual = result.getLong(i) == expected.getLong(i);
    }
    if (!isEqual) {
      throw new IllegalStateException("the summary differs from the scan for " + aggregate);
    }
  }

  private static Aggregate createAggregate(AggregateFunction function, Duration length) {
    Accumulator.Parameters parameters =
        switch (function) {
          case LAST_N, LAST_DISTINCT, TOP_K -> new Accumulator.Parameters(null, 10, null, null);
          case APPROX_PERCENTILE ->
              new Accumulator.Parameters(null, null, BigDecimal.valueOf(90), null);
          case DECAYED_SUM -> new Accumulator.Parameters(null, null, null, Duration.ofDays(7));
          default -> Accumulator.Parameters.NONE;
        };
    Window window = Window.of(length);
    return new Aggregate(new Accumulator(function, ValueType.FLOAT64, window, parameters), window);
  }

  private static void measureNanos(String description, int operationCount, IntConsumer operation) {
    int warmUpCount = 3;
    double[] nanos = new double[warmUpCount + 5];
    for (int round = 0; round < nanos.length; round++) {
      long startNanos = System.nanoTime();
      for (int index = 0; index < operationCount; index++) {
        operation.accept(index);
      }
      nanos[round] = (double) (System.nanoTime() - startNanos) / operationCount;
    }
    Arrays.sort(nanos, warmUpCount, nanos.length);
    System.out.printf(
        "%s: %.0f, %.0f, %.0f ns%n",
        description, nanos[warmUpCount], nanos[warmUpCount + 2], nanos[warmUpCount + 4]);
  }
}
