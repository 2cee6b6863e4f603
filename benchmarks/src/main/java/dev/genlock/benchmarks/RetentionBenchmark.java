package dev.genlock.benchmarks;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.harness.bench.AdminCalls;
import dev.genlock.harness.load.RunSchedule;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.HttpCaller;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.NodeRole;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes ever-new keys to a source with a retention, reads recent and expired ones, and prints the
 * memory and disk use of a temporary cluster's store nodes once a minute.
 */
public final class RetentionBenchmark {
  private static final int CALLS_PER_SECOND = 50;
  private static final int READ_KEY_COUNT = 100;

  @SuppressWarnings("InlineFormatString")
  private static final String DEFINITIONS =
      """
      entities: [{name: order, key: order_id, type: int64}]
      sources:
        - {name: orders, entities: [order], timestamp_field: time, initial_load: none, max_lag: never,
           retention: %1$ds, columns: [{name: amount, type: int64}, {name: note, type: string}]}
      views:
        - {name: order_view, source: orders, max_staleness: %1$ds,
           features: [{name: amount, type: int64}, {name: note, type: string}]}
      """;

  private RetentionBenchmark() {}

  /**
   * The arguments are the rows per second, the retention in seconds and the duration in minutes.
   */
  public static void main(String[] arguments) {
    int rowsPerSecond = Integer.parseInt(arguments[0]);
    int retentionSeconds = Integer.parseInt(arguments[1]);
    int callCount = Integer.parseInt(arguments[2]) * 60 * CALLS_PER_SECOND;
    int rowsPerCall = rowsPerSecond / CALLS_PER_SECOND;
    try (LocalCluster cluster =
            LocalCluster.startTemporary(ClusterOptions.DEFAULT.withFreeBasePort());
        GenlockClient client =
            GenlockClient.connect(cluster.getStoreAddresses(), cluster.getClientOptions());
        HttpCaller http = new HttpCaller(null)) {
      AdminCalls admin = new AdminCalls(client);
      admin.applyDefinitions(DEFINITIONS.formatted(retentionSeconds));
      admin.waitUntilReady(List.of("order_view@1"), _ -> {});
      SourceWriter writer = client.openWriter("orders", 1, null);
      FeatureReader reader = client.openViewReader("order_view", 1);
      AtomicLong failureCount = new AtomicLong();
      AtomicLong wrongRowCount = new AtomicLong();
      long startNanos = System.nanoTime();
      for (long call = 0; call < callCount; call++) {
        RunSchedule.sleepUntil(startNanos + call * TimeUnit.SECONDS.toNanos(1) / CALLS_PER_SECOND);
        long firstKey = call * rowsPerCall;
        long expiredKey = firstKey - 2L * retentionSeconds * rowsPerSecond;
        var _ =
            writer
                .writeAsync(createRows(firstKey, rowsPerCall))
                .thenCompose(_ -> countWrongRows(reader, firstKey, true))
                .thenCombine(countWrongRows(reader, expiredKey, false), Long::sum)
                .whenComplete(
                    (count, error) ->
                        (error == null ? wrongRowCount : failureCount)
                            .addAndGet(error == null ? count : 1));
        if ((call + 1) % (60 * CALLS_PER_SECOND) == 0) {
          System.out.printf(
              Locale.ROOT,
              "%,d keys written: tables %.0f MiB, disks %.0f MiB, %d failed calls, %d wrong rows%n",
              firstKey + rowsPerCall,
              sumGaugeMebibytes(cluster, http, "genlock_store_table_bytes"),
              sumGaugeMebibytes(cluster, http, "genlock_store_disk_bytes"),
              failureCount.get(),
              wrongRowCount.get());
        }
      }
    }
  }

  private static List<Map<String, Object>> createRows(long firstKey, int rowCount) {
    Instant now = Instant.now();
    return LongStream.range(firstKey, firstKey + rowCount)
        .mapToObj(
            key ->
                Map.<String, Object>of(
                    "order_id",
                    key,
                    "time",
                    now,
                    "amount",
                    key,
                    "note",
                    "n".repeat((int) (key % 40))))
        .toList();
  }

  private static CompletableFuture<Long> countWrongRows(
      FeatureReader reader, long firstKey, boolean arePresent) {
    return reader
        .getVectorsAsync(
            LongStream.range(firstKey, firstKey + READ_KEY_COUNT)
                .mapToObj(key -> Map.of("order_id", key))
                .toList())
        .thenApply(
            batch ->
                IntStream.range(0, READ_KEY_COUNT)
                    .filter(
                        index -> {
                          FeatureVector vector = batch.getVector(index);
                          return arePresent
                              ? vector.getStatus(0) != FeatureStatus.PRESENT
                                  || vector.getLong(0) != firstKey + index
                              : vector.getStatus(0) != FeatureStatus.NOT_FOUND;
                        })
                    .count());
  }

  private static double sumGaugeMebibytes(LocalCluster cluster, HttpCaller http, String name) {
    return cluster.getNodes(NodeRole.STORE).stream()
            .map(node -> HttpRequest.newBuilder(node.getMetricsUrl().resolve("/metrics")))
            .flatMap(
                request ->
                    http.sendAsync(request, HttpResponse.BodyHandlers.ofLines()).join().body())
            .filter(line -> line.startsWith(name))
            .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
            .sum()
        / (1 << 20);
  }
}
