package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.simulator.machine.Scheduler;
import dev.genlock.store.replication.VisibilitySettings;
import dev.genlock.store.round.FrameBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Store nodes with one processor, three keyspaces that are cached on all of them, one that is not,
 * and writers that send small calls to all four.
 */
final class CachedClusterFixture implements AutoCloseable {
  private static final List<String> ENTITIES = List.of("customer", "courier", "shop", "zone");
  private static final int CLIENT_COUNT = 4;
  private static final int STEPS_PER_SECOND = 200;

  final Scheduler scheduler = new Scheduler(1, null);
  final SimulatedCluster cluster;

  /** The nodes that the registry has marked as failed at any time. */
  final Set<String> failedIds = new TreeSet<>();

  private final RandomGenerator random = scheduler.splitRandom();
  private final List<SourceWriter> writers = new ArrayList<>();
  private final GenlockClient operator;

  /** The rates are those of the busiest store node in any one second. */
  record Measurement(
      long maxFramesPerSecond,
      long meanFramesPerSecond,
      double rowsPerMessage,
      long medianWriteMillis,
      long p99WriteMillis) {}

  CachedClusterFixture(int storeCount) {
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterShape(
                3,
                storeCount,
                3,
                1,
                2_000_000,
                3_000_000,
                100_000,
                100_000,
                32 << 10,
                Duration.ofSeconds(30),
                Duration.ofSeconds(1),
                FrameBudget.SMALLEST,
                VisibilitySettings.DEFAULT));
    operator = cluster.startCaller("operator", _ -> {}).client();
    runForMillis(5000);
    awaitResult(
        operator.callAdminAsync(
            new AdminRequest.Apply(
                List.of(new AdminRequest.DefinitionFile("features.yaml", formatDefinitions())))));
    runForMillis(3000);
    int uncachedKeyspaceId =
        awaitResult(operator.getAdminClient().getViewAsync("customer_view", 1)).keyspaceId();
    reshardKeyspaces(uncachedKeyspaceId, storeCount);
    new RandomPlacement(cluster)
        .addCachesOnAllNodes(roster -> roster.keyspaceId() != uncachedKeyspaceId);
    for (int second = 0; second < 60 && !hasAllCaches(uncachedKeyspaceId, storeCount); second++) {
      runForMillis(1000);
    }
    assertThat(hasAllCaches(uncachedKeyspaceId, storeCount)).isTrue();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      GenlockClient client = cluster.startCaller("writer-" + index, _ -> {}).client();
      ENTITIES.forEach(
          entity -> writers.add(awaitResult(client.openWriterAsync(entity + "_rows", 1, null))));
    }
  }

  /** Sends {@code rowsPerSecond} in calls of {@code rowsPerCall}. Every call must succeed. */
  Measurement measureWrites(int rowsPerSecond, int rowsPerCall, int seconds) {
    List<Long> latencyMillis = new ArrayList<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    long maxFrameCount = 0;
    double frameCount = 0;
    double messageCountBefore = sumCounts("genlock.store.write.requests");
    for (int second = 0; second < seconds; second++) {
      double[] countsBefore = listCounts("genlock.store.peer.frames");
      for (int step = 0; step < STEPS_PER_SECOND; step++) {
        long dueCallCount =
            (second * STEPS_PER_SECOND + step + 1L)
                * rowsPerSecond
                / rowsPerCall
                / STEPS_PER_SECOND;
        while (calls.size() < dueCallCount) {
          long startNanos = scheduler.getNowNanos();
          calls.add(
              writeRows(rowsPerCall)
                  .thenRun(
                      () -> latencyMillis.add((scheduler.getNowNanos() - startNanos) / 1_000_000)));
        }
        runForMillis(1000 / STEPS_PER_SECOND);
      }
      double[] counts = listCounts("genlock.store.peer.frames");
      for (int index = 0; index < counts.length; index++) {
        maxFrameCount = Math.max(maxFrameCount, (long) (counts[index] - countsBefore[index]));
        frameCount += counts[index] - countsBefore[index];
      }
      cluster.getImage().nodes().values().stream()
          .filter(node -> !node.live())
          .forEach(node -> failedIds.add(node.id()));
    }
    awaitResult(CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)));
    Collections.sort(latencyMillis);
    return new Measurement(
        maxFrameCount,
        (long) (frameCount / seconds / cluster.storeServers.size()),
        (double) calls.size()
            * rowsPerCall
            / (sumCounts("genlock.store.write.requests") - messageCountBefore),
        latencyMillis.get(latencyMillis.size() / 2),
        latencyMillis.get(latencyMillis.size() * 99 / 100));
  }

  double sumCounts(String counterName) {
    return Arrays.stream(listCounts(counterName)).sum();
  }

  @Override
  public void close() {
    cluster.close();
    assertThat(scheduler.getFailure()).isNull();
  }

  private double[] listCounts(String counterName) {
    return cluster.storeServers.stream()
        .mapToDouble(server -> server.getCount(counterName))
        .toArray();
  }

  private CompletableFuture<?> writeRows(int rowCount) {
    int writerIndex = random.nextInt(writers.size());
    String key = ENTITIES.get(writerIndex % ENTITIES.size()) + "_id";
    Object eventTime = Timestamps.toInstant(scheduler.getNowNanos() / 1000);
    return writers
        .get(writerIndex)
        .writeAsync(
            Stream.generate(
                    () ->
                        Map.of(key, random.nextLong(2000), "event_time", eventTime, "amount", 1.0))
                .limit(rowCount)
                .toList());
  }

  private void reshardKeyspaces(int uncachedKeyspaceId, int storeCount) {
    int cachedShardCount = (int) Math.max(6, Math.ceil(Math.sqrt(storeCount)));
    for (int keyspaceId : cluster.getImage().keyspaces().keySet()) {
      int shardCount = keyspaceId == uncachedKeyspaceId ? 2 * storeCount : cachedShardCount;
      if (cluster.getImage().keyspaces().get(keyspaceId).shardIds().size() != shardCount) {
        new RandomPlacement(cluster).startReshard(keyspaceId, shardCount);
        runForMillis(1000);
        while (cluster.getImage().keyspaces().get(keyspaceId).reshard() != null) {
          runForMillis(1000);
        }
      }
    }
  }

  private boolean hasAllCaches(int uncachedKeyspaceId, int storeCount) {
    return cluster.getImage().rosters().values().stream()
        .allMatch(
            roster ->
                roster.keyspaceId() == uncachedKeyspaceId || roster.readers().size() == storeCount);
  }

  private static String formatDefinitions() {
    return formatSection("entities", "{name: %1$s, key: %1$s_id, type: int64}")
        + formatSection(
            "sources",
            "{name: %1$s_rows, entities: [%1$s], timestamp_field: event_time, initial_load: none,"
                + " max_lag: never, columns: [{name: amount, type: float64}]}")
        + formatSection(
            "views",
            "{name: %1$s_view, source: %1$s_rows, max_staleness: never,"
                + " features: [{name: amount, type: float64}]}");
  }

  private static String formatSection(String name, String itemFormat) {
    return ENTITIES.stream()
        .map(itemFormat::formatted)
        .collect(Collectors.joining(", ", name + ": [", "]\n"));
  }

  private void runForMillis(int millis) {
    scheduler.runUntil(scheduler.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(millis));
    assertThat(scheduler.getFailure()).isNull();
  }

  <T> T awaitResult(CompletableFuture<T> call) {
    for (int millis = 0; millis < 30_000 && !call.isDone(); millis++) {
      runForMillis(1);
    }
    assertThat(call).isCompleted();
    return call.join();
  }
}
