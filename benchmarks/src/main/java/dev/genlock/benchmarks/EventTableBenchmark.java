package dev.genlock.benchmarks;

import dev.genlock.aggregate.ViewAggregator;
import dev.genlock.aggregate.ViewReader;
import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.store.events.AggregateReads;
import dev.genlock.store.events.EventBatch;
import dev.genlock.store.events.EventTable;
import dev.genlock.store.events.LargeKeyIndex;
import dev.genlock.store.events.LargeKeyPrefetcher;
import dev.genlock.store.events.SummaryMaintainer;
import dev.genlock.store.table.LookupBatch;
import dev.genlock.store.table.TableDirectory;
import dev.genlock.store.table.TableMemory;
import dev.genlock.transform.ViewProjector.AggregateSelection;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Measures the memory, writes and reads of an event table on one thread, from the lookup to the row
 * of the reply. Each argument is {@code KEY_COUNTxEVENT_COUNT}, such as {@code 4000000x10}. The
 * view is a sum, a variance, a maximum and a filtered count over 1h, 7d and 90d.
 */
public final class EventTableBenchmark implements AutoCloseable {
  static final long NOW_MICROS = 1_800_000_000_000_000L;
  private static final long SPAN_MICROS = TimeUnit.DAYS.toMicros(90);
  private static final int ROUND_COUNT = 41;
  private static final int CALLS_PER_ROUND = 1 << 14;
  private static final int LOOKUPS_PER_BATCH = 16;
  private static final int EVENTS_PER_ENTRY = 256;
  private static final Watermark WATERMARK = new Watermark(1, Long.MIN_VALUE, NOW_MICROS);

  private final ViewDefinition view = createView();
  private final ViewAggregator aggregator = ViewAggregator.compile(view);
  private final AggregateSelection selection =
      new AggregateSelection(aggregator.getInputTransform(), aggregator.selectAllFeatures());
  final TableMemory memory = new TableMemory();
  private final LargeKeyIndex largeKeys = new LargeKeyIndex();
  final EventTable table;
  private final TableDirectory directory = new TableDirectory();
  private final ArrayDeque<Runnable> slices = new ArrayDeque<>();
  private final SummaryMaintainer maintainer = new SummaryMaintainer(slices::add, Long.MAX_VALUE);
  private final AggregateReads reads = new AggregateReads();
  private final LookupBatch lookups = new LookupBatch();
  private final EventBatch batch = new EventBatch(memory.createPrefetcher());
  final RowBlockWriter entry = new RowBlockWriter();
  private final LargeKeyPrefetcher prefetcher = new LargeKeyPrefetcher();
  private final byte[] keys = new byte[LOOKUPS_PER_BATCH * Long.BYTES];
  private final RowWriter row = new RowWriter(RowLayout.of(view.source()));
  private final SplittableRandom random = new SplittableRandom(1);
  private final int keyCount;
  private long eventCount;

  EventTableBenchmark(int keyCount, long seed) {
    this.keyCount = keyCount;
    table = new EventTable(memory.createTable(seed), memory, seed + 1, largeKeys);
    table.publishTo(directory, 1, 1, 1);
  }

  public static void main(String[] arguments) {
    String[] defaults = {"4000000x10", "200000x64", "10000x1000", "1x5000000"};
    for (String shape : arguments.length == 0 ? defaults : arguments) {
      String[] counts = shape.split("x", 2);
      try (EventTableBenchmark benchmark =
          new EventTableBenchmark(Integer.parseInt(counts[0]), 1)) {
        System.out.println(counts[0] + " keys with " + counts[1] + " events");
        benchmark.runStages(Long.parseLong(counts[1]));
      }
    }
  }

  private static ViewDefinition createView() {
    StringBuilder text =
        new StringBuilder(
            """
            entities:
              - {name: customer, key: customer_id, type: int64}
              - {name: restaurant, key: restaurant_id, type: int64}
              - {name: zone, key: zone_id, type: int64}
            sources:
              - {name: orders, timestamp_field: time, event_id: id, max_lag: 1m, max_idle: 10m,
                 groupings: [{entities: [customer], retention: 92d},
                   {entities: [restaurant], retention: 8d}, {entities: [zone], retention: 2h}],
                 columns: [{name: id, type: int64}, {name: amount, type: float64},
                   {name: late, type: bool}]}
            views:
              - name: orders
                source: orders
                group_by: [customer]
                max_staleness: 2m
                features:
            """);
    for (String window : List.of("1h", "7d", "90d")) {
      text.append(
          """
                - {name: late_%1$s, type: int64, function: count, filter: late, window: %1$s}
                - {name: sum_%1$s, type: float64, function: sum, expression: amount, window: %1$s}
                - {name: var_%1$s, type: float64, function: variance, expression: amount, window: %1$s}
                - {name: max_%1$s, type: float64, function: max, expression: amount, window: %1$s}
          """
              .formatted(window));
    }
    return DefinitionParser.parse("benchmark.yaml", text.toString())
        .resolve(DefinitionLookup.EMPTY)
        .views()
        .getFirst();
  }

  private void runStages(long eventsPerKey) {
    long totalCount = keyCount * eventsPerKey;
    long startNanos = getCpuNanos();
    for (long index = 0; index < totalCount; index++) {
      // The multiplier is a prime, so each pass visits all keys in a scattered order.
      putEvent(
          index % keyCount * 15_485_863 % keyCount,
          NOW_MICROS - SPAN_MICROS + index * (SPAN_MICROS / totalCount));
    }
    applyEntry();
    System.out.printf("  load: %d ns per event%n", (getCpuNanos() - startNanos) / totalCount);
    long loadedBytes = memory.getUsedBytes();
    for (long usedBytes = 0;
        usedBytes != memory.getUsedBytes() || memory.estimateReclaimableBytes() > 0; ) {
      usedBytes = memory.getUsedBytes();
      memory.reclaim();
    }
    System.out.printf(
        "  memory: %,d bytes (%.1f per event), and %,d at the end of the load%n",
        memory.getUsedBytes(), (double) memory.getUsedBytes() / (double) totalCount, loadedBytes);
    summarizeKeys();
    measureNanos("read", this::readBatch);
    if (!largeKeys.isEmpty()) {
      measureReadsAfterWrites(totalCount);
    }
    measureNanos("write", () -> writeBatch(totalCount));
  }

  /** Reads until every large key has asked for its summary. */
  private void summarizeKeys() {
    long buildNanos = 0;
    // A table starts only a few hundred summaries in each round.
    for (int round = 0; round < 40 + keyCount / 128 && !largeKeys.isEmpty(); round++) {
      long startNanos = getCpuNanos();
      buildSummaries();
      buildNanos += getCpuNanos() - startNanos;
      for (int index = 0; index < keyCount; index += LOOKUPS_PER_BATCH) {
        readBatch();
      }
    }
    System.out.printf(
        "  summaries: %,d bytes of heap, built in %d ns per event%n",
        maintainer.getByteCount(), buildNanos / eventCount);
  }

  void buildSummaries() {
    maintainer.update(
        consumer -> consumer.accept(table, List.of(selection.transform())), NOW_MICROS);
    while (!slices.isEmpty()) {
      slices.remove().run();
    }
  }

  private void putEvent(long key, long timeMicros) {
    appendEvent(key, timeMicros);
    if (entry.getRowCount() == EVENTS_PER_ENTRY) {
      applyEntry();
    }
  }

  void appendEvent(long key, long timeMicros) {
    long id = ++eventCount;
    row.begin(timeMicros, timeMicros + random.nextInt(2_000_000));
    row.setLong(0, id);
    row.setDouble(1, random.nextInt(10_000) / 100.0);
    row.setBoolean(2, random.nextInt(10) == 0);
    row.setLong(3, random.nextInt(600_000));
    row.setLong(4, random.nextInt(1000));
    int length = row.finish();
    byte[] eventKey = EventKey.encode(KeyCodec.encodeInt64(key), timeMicros, id);
    entry.append(1, eventKey, 0, eventKey.length, row.getBuffer(), 0, length);
  }

  void applyEntry() {
    for (RowBlockReader rows = entry.createReader(); rows.next(); ) {
      batch.addRow(table, rows);
    }
    batch.applyChanges();
    entry.clear();
  }

  private void writeBatch(long loadedCount) {
    for (int index = 0; index < LOOKUPS_PER_BATCH; index++) {
      putEvent(random.nextInt(keyCount), NOW_MICROS + eventCount - loadedCount);
    }
  }

  private void readBatch() {
    drawKeys();
    readKeys(LOOKUPS_PER_BATCH);
  }

  void readKey(long key) {
    LittleEndian.putLong(keys, 0, key);
    readKeys(1);
  }

  private void drawKeys() {
    for (int offset = 0; offset < keys.length; offset += Long.BYTES) {
      LittleEndian.putLong(keys, offset, random.nextInt(keyCount));
    }
  }

  private void readKeys(int count) {
    for (int index = 0; index < count; index++) {
      lookups.setLookup(
          index, directory, 1, 1, KeyHash.compute(keys, index * Long.BYTES, Long.BYTES));
    }
    lookups.findRecords(0, count);
    for (int index = 0; index < count; index++) {
      int length = lookups.findRow(index, keys, index * Long.BYTES, Long.BYTES);
      prefetcher.addLookup(lookups, index, length, largeKeys);
    }
    prefetcher.flushReads();
    for (int index = 0; index < count; index++) {
      int length = lookups.findRow(index, keys, index * Long.BYTES, Long.BYTES);
      ViewReader reader =
          reads.readRow(
              selection,
              lookups,
              index,
              length,
              keys,
              index * Long.BYTES,
              Long.BYTES,
              largeKeys,
              WATERMARK,
              NOW_MICROS);
      Objects.requireNonNull(reader, "a key was refused");
    }
  }

  /** Such a read finds no cached row, but the key's record is in the CPU cache. */
  private void measureReadsAfterWrites(long loadedCount) {
    int count = Math.min(keyCount, LOOKUPS_PER_BATCH);
    long[] nanos = new long[ROUND_COUNT * CALLS_PER_ROUND / count];
    for (int round = 0; round < nanos.length; round++) {
      drawKeys();
      for (int index = 0; index < count; index++) {
        putEvent(
            LittleEndian.getLong(keys, index * Long.BYTES), NOW_MICROS + eventCount - loadedCount);
      }
      applyEntry();
      long startNanos = System.nanoTime();
      readKeys(count);
      nanos[round] = (System.nanoTime() - startNanos) / count;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "  first read after a write: median %d ns per key%n", nanos[nanos.length / 2]);
  }

  private static void measureNanos(String name, Runnable runBatch) {
    long[] nanos = new long[ROUND_COUNT];
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = getCpuNanos();
      for (int count = 0; count < CALLS_PER_ROUND; count += LOOKUPS_PER_BATCH) {
        runBatch.run();
      }
      nanos[round] = (getCpuNanos() - startNanos) / CALLS_PER_ROUND;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "  %s: least %d, median %d CPU ns per key%n", name, nanos[0], nanos[ROUND_COUNT / 2]);
  }

  static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  @Override
  public void close() {
    memory.close();
  }
}
