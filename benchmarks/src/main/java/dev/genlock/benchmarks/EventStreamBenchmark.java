package dev.genlock.benchmarks;

import static dev.genlock.benchmarks.EventTableBenchmark.NOW_MICROS;
import static dev.genlock.benchmarks.EventTableBenchmark.getCpuNanos;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.store.table.KeyPrefetcher;
import dev.genlock.store.table.Table;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Measures what a stream costs the table of {@link EventTableBenchmark}: the primary's lookups, the
 * application of entries, and the scan and load of a snapshot. As in {@code aggregates.yaml}, 100
 * events share a time, such calls overtake each other, 2% of the events are up to a minute late,
 * and the keys are read too. Each argument is {@code KEY_COUNT,ZIPF_EXPONENT,EVENTS_PER_ENTRY}.
 */
public final class EventStreamBenchmark {
  private static final int INITIAL_EVENTS_PER_KEY = 10;
  private static final int WARMUP_EVENT_COUNT = 1_500_000;
  private static final int MEASURED_EVENT_COUNT = 1_500_000;
  private static final int EVENTS_PER_CALL = 100;
  private static final int EVENTS_PER_READ = 8;
  private static final int EVENTS_PER_TICK = 2048;
  private static final long CALL_INTERVAL_MICROS = 3000;
  private static final long MAX_CALL_DELAY_MICROS = 5000;
  private static final long MAX_LATENESS_MICROS = TimeUnit.MINUTES.toMicros(1);
  private static final double LATE_FRACTION = 0.02;
  private static final int PAGE_BYTES = 256 << 10;

  private final EventTableBenchmark fixture;
  private final KeyPrefetcher prefetcher;
  private final SplittableRandom random = new SplittableRandom(2);
  private final double[] cumulativeWeights;
  private final int eventsPerEntry;
  private long eventCount;
  private long callMicros;
  private long lookupNanos;
  private long applyNanos;
  private long scanNanos;
  private long loadNanos;

  private EventStreamBenchmark(
      EventTableBenchmark fixture, int keyCount, double zipfExponent, int eventsPerEntry) {
    this.fixture = fixture;
    this.eventsPerEntry = eventsPerEntry;
    prefetcher = fixture.memory.createPrefetcher();
    cumulativeWeights = new double[keyCount];
    Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1.0, -zipfExponent));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  public static void main(String[] arguments) {
    String[] defaults = {
      "300000,0.7,512", "5000,1,512", "300,1,512", "1,1,512", "5000,1,16", "5000,1,4096"
    };
    for (String argument : arguments.length == 0 ? defaults : arguments) {
      String[] fields = argument.split(",", 3);
      int keyCount = Integer.parseInt(fields[0]);
      try (EventTableBenchmark fixture = new EventTableBenchmark(keyCount, 1)) {
        new EventStreamBenchmark(
                fixture, keyCount, Double.parseDouble(fields[1]), Integer.parseInt(fields[2]))
            .runStages(argument);
      }
    }
  }

  private void runStages(String name) {
    for (int key = 0; key < cumulativeWeights.length; key++) {
      for (int count = 0; count < INITIAL_EVENTS_PER_KEY; count++) {
        fixture.appendEvent(key, NOW_MICROS - random.nextLong(TimeUnit.DAYS.toMicros(6)));
      }
      fixture.applyEntry();
    }
    writeEvents(WARMUP_EVENT_COUNT);
    lookupNanos = 0;
    applyNanos = 0;
    writeEvents(MEASURED_EVENT_COUNT);
    copyTable();
    copyTable();
    long rowCount = fixture.table.getRowCount();
    System.out.printf(
        "%s: lookup %d, apply %d, scan %d, load %d CPU ns and %.1f bytes per event%n",
        name,
        lookupNanos / MEASURED_EVENT_COUNT,
        applyNanos / MEASURED_EVENT_COUNT,
        scanNanos / rowCount,
        loadNanos / rowCount,
        (double) fixture.memory.getUsedBytes() / (double) rowCount);
  }

  private void writeEvents(int count) {
    for (long endCount = eventCount + count; eventCount < endCount; ) {
      if (eventCount % EVENTS_PER_CALL == 0) {
        callMicros =
            NOW_MICROS
                + eventCount / EVENTS_PER_CALL * CALL_INTERVAL_MICROS
                - random.nextLong(MAX_CALL_DELAY_MICROS);
      }
      boolean isLate = random.nextDouble() < LATE_FRACTION;
      fixture.appendEvent(
          drawKey(), callMicros - (isLate ? random.nextLong(MAX_LATENESS_MICROS) : 0));
      if (++eventCount % eventsPerEntry == 0) {
        commitEntry();
      }
      if (eventCount % EVENTS_PER_READ == 0) {
        fixture.readKey(drawKey());
      }
      if (eventCount % EVENTS_PER_TICK == 0) {
        long startNanos = getCpuNanos();
        fixture.buildSummaries();
        fixture.memory.reclaim();
        applyNanos += getCpuNanos() - startNanos;
      }
    }
  }

  private void commitEntry() {
    long startNanos = getCpuNanos();
    lookUpEvents();
    long middleNanos = getCpuNanos();
    fixture.applyEntry();
    lookupNanos += middleNanos - startNanos;
    applyNanos += getCpuNanos() - middleNanos;
  }

  private void lookUpEvents() {
    for (RowBlockReader row = fixture.entry.createReader(); row.next(); ) {
      if (fixture.table.mayContain(row.getBuffer(), row.getKeyOffset(), row.getKeyLength())) {
        prefetcher.addKey(fixture.table, row.computeEntityKeyHash());
      }
    }
    prefetcher.flush();
    for (RowBlockReader row = fixture.entry.createReader(); row.next(); ) {
      if (fixture.table.contains(0, row.getBuffer(), row.getKeyOffset(), row.getKeyLength())) {
        throw new IllegalStateException("the table has an event before its first write");
      }
    }
  }

  private void copyTable() {
    scanNanos = 0;
    loadNanos = 0;
    try (EventTableBenchmark copy = new EventTableBenchmark(cumulativeWeights.length, 3)) {
      for (long cursor = 0; cursor != Table.SCAN_END; ) {
        long startNanos = getCpuNanos();
        cursor = fixture.table.scan(cursor, PAGE_BYTES, 1, copy.entry);
        long middleNanos = getCpuNanos();
        copy.applyEntry();
        scanNanos += middleNanos - startNanos;
        loadNanos += getCpuNanos() - middleNanos;
      }
      if (copy.table.getRowCount() != fixture.table.getRowCount()) {
        throw new IllegalStateException(
            "the copy has %d of %d rows"
                .formatted(copy.table.getRowCount(), fixture.table.getRowCount()));
      }
    }
  }

  private int drawKey() {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index < 0 ? -index - 1 : index;
  }
}
