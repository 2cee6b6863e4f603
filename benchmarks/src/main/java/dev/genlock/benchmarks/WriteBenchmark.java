package dev.genlock.benchmarks;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.harness.bench.AdminCalls;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Measures the write path of a temporary cluster with one source: its capacity, its latency, a
 * backfill and a restart. Every row is then read and checked.
 */
public final class WriteBenchmark {
  private static final int CLIENT_COUNT = 4;
  private static final int BULK_CALL_ROW_COUNT = 4000;
  private static final int BULK_CALLS_IN_FLIGHT = 8;
  private static final int PACED_CALL_ROW_COUNT = 100;
  private static final int PROBE_ROWS_PER_SECOND = 20_000;
  private static final int CHECKED_BATCH_SIZE = 1000;
  private static final long PHASE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A prime, so that consecutive writes visit all keys in a scattered order. */
  private static final long KEY_STRIDE = 1_000_000_007;

  @SuppressWarnings("InlineFormatString")
  private static final String DEFINITIONS =
      """
      entities: [{name: order, key: order_id, type: int64}]
      sources:
        - {name: orders, entities: [order], timestamp_field: time, initial_load: none, max_lag: never,
           columns: [{name: sequence, type: int64}, {name: amount, type: float64},
                     {name: tip, type: float64}, {name: note, type: string}]}
      views:
        - {name: order_view, source: orders, max_staleness: never,
           features: [{name: sequence, type: int64}, {name: note, type: string, expression: "%s"}]}
      """;

  private final LocalCluster cluster;
  private final int keyCount;
  private final List<GenlockClient> clients = new ArrayList<>();
  private final AdminCalls admin;
  private final SourceGeneration source;
  private final long startMicros = 1000 * (System.currentTimeMillis() - TimeUnit.DAYS.toMillis(1));

  /** By key, the sequence number of its newest row. */
  private final long[] expectedSequences;

  /** By client, the rows that it has written. Each client writes keys of its own. */
  private final long[] rowCounts = new long[CLIENT_COUNT];

  private String expectedSuffix = "";
  private int generation = 1;

  private WriteBenchmark(LocalCluster cluster, int keyCount) {
    this.cluster = cluster;
    this.keyCount = keyCount;
    expectedSequences = new long[keyCount];
    for (int i = 0; i < CLIENT_COUNT; i++) {
      clients.add(GenlockClient.connect(cluster.getStoreAddresses(), cluster.getClientOptions()));
    }
    admin = new AdminCalls(clients.getFirst());
    admin.applyDefinitions(DEFINITIONS.formatted("note"));
    admin.waitUntilReady(List.of("order_view@1"), _ -> {});
    source = clients.getFirst().getAdminClient().getSource("orders", 1);
  }

  /**
   * The arguments are the number of stores, their CPUs such as {@code 0,1,2,3}, the number of keys,
   * and then the phases: {@code capacity}, {@code backfill}, {@code restart}, or a rate in rows per
   * second whose latency is measured.
   */
  public static void main(String[] arguments) {
    ClusterOptions options =
        ClusterOptions.DEFAULT
            .withFreeBasePort()
            .withRegistryNodeCount(1)
            .withStoreNodeCount(Integer.parseInt(arguments[0]))
            .withCpus(
                NodeRole.STORE,
                Arrays.stream(arguments[1].split(",")).map(Integer::valueOf).toList());
    try (LocalCluster cluster = LocalCluster.startTemporary(options)) {
      int keyCount = Integer.parseInt(arguments[2]) / CHECKED_BATCH_SIZE * CHECKED_BATCH_SIZE;
      WriteBenchmark benchmark = new WriteBenchmark(cluster, keyCount);
      benchmark.measureCapacity("insert", rowCount -> rowCount < keyCount / CLIENT_COUNT);
      Arrays.stream(arguments).skip(3).forEach(benchmark::runPhase);
      benchmark.checkRows();
      benchmark.clients.forEach(GenlockClient::close);
    }
  }

  private void runPhase(String phase) {
    long endNanos = System.nanoTime() + PHASE_NANOS;
    switch (phase) {
      case "capacity" -> measureCapacity("update", _ -> System.nanoTime() - endNanos < 0);
      case "backfill" -> measureBackfill();
      case "restart" -> measureRestart();
      default -> measureLatency(Integer.parseInt(phase));
    }
  }

  private void measureCapacity(String name, LongPredicate continues) {
    long startCount = LongStream.of(rowCounts).sum();
    long startCpuNanos = getStoreCpuNanos();
    long startNanos = System.nanoTime();
    runClients(
        clientIndex -> {
          ArrayDeque<CompletableFuture<Void>> calls = new ArrayDeque<>();
          while (continues.test(rowCounts[clientIndex])) {
            if (calls.size() == BULK_CALLS_IN_FLIGHT) {
              calls.remove().join();
            }
            calls.add(writeRows(clientIndex, BULK_CALL_ROW_COUNT));
          }
          calls.forEach(CompletableFuture::join);
        });
    double rowCount = LongStream.of(rowCounts).sum() - startCount;
    printLine(
        "%s: %.0f rows/s, %.2f µs of store CPU per row",
        name,
        rowCount * 1e9 / (System.nanoTime() - startNanos),
        (getStoreCpuNanos() - startCpuNanos) / 1e3 / rowCount);
  }

  private void measureLatency(int rowsPerSecond) {
    long startCpuNanos = getStoreCpuNanos();
    Histogram latencies = writeAtRate(rowsPerSecond, completeAfter(PHASE_NANOS));
    printLine(
        "%d rows/s: write %s, %.2f store CPUs",
        rowsPerSecond,
        formatLatencies(latencies),
        (double) (getStoreCpuNanos() - startCpuNanos) / PHASE_NANOS);
  }

  /**
   * Returns the latencies of calls that arrive in a Poisson process, from their scheduled times.
   */
  private Histogram writeAtRate(int rowsPerSecond, CompletableFuture<Void> end) {
    Histogram latencies = new ConcurrentHistogram(2);
    double meanGapNanos = 1e9 * CLIENT_COUNT * PACED_CALL_ROW_COUNT / rowsPerSecond;
    runClients(
        clientIndex -> {
          SplittableRandom random = new SplittableRandom();
          List<CompletableFuture<Void>> calls = new ArrayList<>();
          for (long nanos = System.nanoTime();
              !end.isDone();
              nanos += (long) (random.nextExponential() * meanGapNanos)) {
            long dueNanos = nanos;
            while (dueNanos - System.nanoTime() > 0) {
              LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            calls.add(
                writeRows(clientIndex, PACED_CALL_ROW_COUNT)
                    .thenRun(() -> latencies.recordValue(System.nanoTime() - dueNanos)));
          }
          calls.forEach(CompletableFuture::join);
        });
    return latencies;
  }

  private void measureBackfill() {
    FeatureReader reader = clients.getLast().openViewReader("order_view", generation);
    printLine("before the backfill: %s", probeLatencies(reader, completeAfter(PHASE_NANOS / 2)));
    expectedSuffix = "/" + ++generation;
    long startNanos = System.nanoTime();
    admin.applyDefinitions(DEFINITIONS.formatted("note + '" + expectedSuffix + "'"));
    String latencies =
        probeLatencies(
            reader,
            CompletableFuture.runAsync(
                () -> admin.waitUntilReady(List.of("order_view@" + generation), _ -> {})));
    printLine("backfill: %.1f s; %s", (System.nanoTime() - startNanos) / 1e9, latencies);
  }

  private String probeLatencies(FeatureReader reader, CompletableFuture<Void> end) {
    CompletableFuture<Histogram> writes =
        CompletableFuture.supplyAsync(
            () -> writeAtRate(PROBE_ROWS_PER_SECOND, end), Thread.ofPlatform().daemon()::start);
    return "read "
        + formatLatencies(probeReads(reader, end))
        + "; write "
        + formatLatencies(writes.join());
  }

  private static CompletableFuture<Void> completeAfter(long nanos) {
    return CompletableFuture.runAsync(
        () -> {}, CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS));
  }

  private Histogram probeReads(FeatureReader reader, CompletableFuture<Void> end) {
    Histogram latencies = new Histogram(2);
    SplittableRandom random = new SplittableRandom();
    while (!end.isDone()) {
      long startNanos = System.nanoTime();
      checkBatch(reader, random.nextInt(keyCount), 1, false);
      latencies.recordValue(System.nanoTime() - startNanos);
      LockSupport.parkNanos(100_000);
    }
    end.join();
    return latencies;
  }

  private void measureRestart() {
    cluster.killAllNodes();
    long startNanos = System.nanoTime();
    cluster.startMissingNodes();
    writeRows(0, BULK_CALL_ROW_COUNT).join();
    printLine(
        "restart: %.1f s until every shard took a write", (System.nanoTime() - startNanos) / 1e9);
  }

  private void checkRows() {
    runClients(
        clientIndex -> {
          FeatureReader reader = clients.get(clientIndex).openViewReader("order_view", generation);
          for (int key = clientIndex * CHECKED_BATCH_SIZE;
              key < keyCount;
              key += CLIENT_COUNT * CHECKED_BATCH_SIZE) {
            checkBatch(reader, key, CHECKED_BATCH_SIZE, true);
          }
        });
    printLine("checked %d rows", keyCount);
  }

  private void checkBatch(FeatureReader reader, int firstKey, int count, boolean isFinal) {
    FeatureBatch batch =
        reader
            .getVectorsAsync(
                LongStream.range(firstKey, firstKey + count)
                    .mapToObj(key -> Map.of("order_id", key))
                    .toList())
            .join();
    for (int index = 0; index < count; index++) {
      FeatureVector vector = batch.getVector(index);
      long expected = expectedSequences[firstKey + index];
      if (vector.getStatus(0) != FeatureStatus.PRESENT
          || (isFinal
              && (vector.getLong(0) != expected
                  || !(formatNote(expected) + expectedSuffix).equals(vector.getString(1))))) {
        throw new IllegalStateException(
            "key %d has %s; expected sequence %d".formatted(firstKey + index, vector, expected));
      }
    }
  }

  private CompletableFuture<Void> writeRows(int clientIndex, int rowCount) {
    RowWriter row = new RowWriter(RowLayout.of(source.definition()));
    RowBlockWriter block = new RowBlockWriter(128 * rowCount);
    int ownKeyCount = keyCount / CLIENT_COUNT;
    for (int i = 0; i < rowCount; i++) {
      long sequence = rowCounts[clientIndex] + i;
      int key = clientIndex * ownKeyCount + (int) (sequence * KEY_STRIDE % ownKeyCount);
      expectedSequences[key] = sequence;
      row.begin(startMicros + sequence, startMicros + sequence);
      row.setLong(0, sequence);
      row.setDouble(1, key);
      row.setDouble(2, sequence / 7.0);
      row.setString(3, formatNote(sequence));
      int length = row.finish();
      byte[] keyBytes = KeyCodec.encodeInt64(key);
      block.append(source.id(), keyBytes, 0, keyBytes.length, row.getBuffer(), 0, length);
    }
    rowCounts[clientIndex] += rowCount;
    return clients
        .get(clientIndex)
        .writeBlockAsync(
            source.keyspaceId(), block.toByteArray(), ClientRequest.WriteKind.PUSH, null);
  }

  private static String formatNote(long sequence) {
    return "note-" + (1000 + sequence % 9000);
  }

  private static void runClients(IntConsumer task) {
    IntStream.range(0, CLIENT_COUNT)
        .mapToObj(
            index ->
                CompletableFuture.runAsync(
                    () -> task.accept(index), Thread.ofPlatform().daemon()::start))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private long getStoreCpuNanos() {
    return cluster.getNodes(NodeRole.STORE).stream()
        .mapToLong(
            node ->
                node.findProcess().orElseThrow().info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  private static String formatLatencies(Histogram nanos) {
    return String.format(
        Locale.ROOT,
        "p50 %.2f ms, p99 %.2f ms",
        nanos.getValueAtPercentile(50) / 1e6,
        nanos.getValueAtPercentile(99) / 1e6);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void printLine(String format, Object... values) {
    System.out.println(String.format(Locale.ROOT, format, values));
  }
}
