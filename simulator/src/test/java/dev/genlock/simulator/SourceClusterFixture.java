package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.GenlockClient;
import dev.genlock.client.ReplaceLoad;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.image.Roster;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.simulator.machine.Scheduler;
import dev.genlock.simulator.machine.SimulatedHost;
import dev.genlock.store.replication.VisibilitySettings;
import dev.genlock.store.round.FrameBudget;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;

/** A simulated cluster of any size with one source and its view, for scripted faults. */
abstract class SourceClusterFixture {
  static final int KEY_COUNT = 100;
  static final long CUT_NANOS = TimeUnit.HOURS.toNanos(1);
  static final String DEFINITIONS =
      """
      entities: [{name: customer, key: id, type: int64}]
      sources:
        - {name: %1$s, entities: [customer], timestamp_field: time, initial_load: none,
           max_lag: never, columns: [{name: text, type: string}]}
      views:
        - {name: %1$s_view, source: %1$s, max_staleness: never, features: [{name: text, type: string}]}
      """;

  Scheduler scheduler = new Scheduler(1, null);
  SimulatedCluster cluster;
  GenlockClient client;
  SourceWriter writer;
  int registryNodeCount = 3;
  int replicationFactor = 3;
  int shardLoopCount;
  int batchBytes = 1024;
  int maxLogLength = 32;
  VisibilitySettings visibility = VisibilitySettings.DEFAULT;
  Duration readTimeout = Duration.ofSeconds(1);
  Runnable runWhenStaged = () -> {};

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  void startCluster(int storeCount) {
    startCluster(storeCount, 1L << 32, registryNodeCount);
  }

  /** The store nodes are given the first {@code knownRegistryCount} registry addresses. */
  void startCluster(int storeCount, long memoryLimitBytes, int knownRegistryCount) {
    startEmptyCluster(storeCount, memoryLimitBytes, knownRegistryCount);
    writer = createSource("orders");
    awaitResult(writeAllKeys());
  }

  /** Abandons the cluster, and starts an empty one at the same time. */
  void replaceCluster(int storeCount) {
    cluster.close();
    long nowNanos = scheduler.getNowNanos();
    scheduler = new Scheduler(nowNanos, null);
    scheduler.runUntil(nowNanos);
    startEmptyCluster(storeCount, 1L << 32, registryNodeCount);
  }

  private void startEmptyCluster(int storeCount, long memoryLimitBytes, int knownRegistryCount) {
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterShape(
                registryNodeCount,
                0,
                replicationFactor,
                1,
                300_000,
                2_000_000,
                maxLogLength,
                1000,
                batchBytes,
                Duration.ofSeconds(30),
                readTimeout,
                FrameBudget.LARGEST,
                visibility,
                shardLoopCount),
            memoryLimitBytes);
    while (cluster.storeServers.size() < storeCount) {
      cluster.addStoreServer(cluster.registryAddresses.subList(0, knownRegistryCount));
    }
    client = cluster.startCaller("operator", _ -> {}).client();
    runForMillis(5000);
  }

  SourceWriter createSource(String name) {
    callAdmin(
        new AdminRequest.Apply(
            List.of(new AdminRequest.DefinitionFile("a.yaml", DEFINITIONS.formatted(name)))));
    runForMillis(3000);
    return awaitResult(client.openWriterAsync(name, 1, null));
  }

  SimulatedStoreServer getStore(int number) {
    return cluster.storeServers.get(number - 1);
  }

  Instant getNow() {
    return Timestamps.toInstant(client.getClusterTimeMicros());
  }

  List<Map<String, Object>> createRows(int firstKey, int keyCount, String text) {
    return IntStream.range(firstKey, firstKey + keyCount)
        .mapToObj(key -> Map.<String, Object>of("id", key, "time", getNow(), "text", text))
        .toList();
  }

  CompletableFuture<?> writeAllKeys() {
    return writer.writeAsync(createRows(0, KEY_COUNT, "value"));
  }

  /** Serves a snapshot of one other key that is older than all written rows. */
  void replaceRows() {
    replaceRows(getNow().minusSeconds(3600), null);
  }

  void replaceRows(Instant asOf, @Nullable Double maxDeleteFraction) {
    ReplaceLoad load =
        awaitResult(
            client
                .getDataVersionClient()
                .beginReplaceAsync(
                    writer,
                    new AdminRequest.BeginReplace(
                        "orders", 1, asOf, asOf, 1, 0, maxDeleteFraction, List.of()),
                    AdminOptions.DEFAULT));
    awaitResult(load.writeAsync(List.of(Map.of("id", -1, "time", asOf, "text", "loaded"))));
    runWhenStaged.run();
    assertThat(awaitResult(load.sealAsync()).state()).isEqualTo(DataChangeReply.State.SERVED);
  }

  void cutLink(SimulatedHost first, SimulatedHost second) {
    cluster.network.cut(first, second, CUT_NANOS, true);
    cluster.network.cut(second, first, CUT_NANOS, true);
  }

  void cutFromPeers(SimulatedStoreServer store) {
    cluster.storeServers.stream()
        .filter(peer -> !peer.equals(store))
        .forEach(peer -> cutLink(store.getHost(), peer.getHost()));
  }

  void assertWritesSucceedWithin(int millis) {
    CompletableFuture<?> write = writeAllKeys();
    runForMillis(millis);
    assertThat(write).as("a write to every shard").isCompleted();
  }

  ClientReply.Changes readChanges(Roster roster, long afterIndex) {
    return awaitResult(
        client
            .getHistoryClient()
            .readChanges(
                roster.keyspaceId(),
                new ClientRequest.ReadChanges(roster.shardId(), afterIndex, 0, false)));
  }

  void runForMillis(int millis) {
    scheduler.runUntil(scheduler.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(millis));
    assertThat(scheduler.getFailure()).isNull();
  }

  void runUntil(BooleanSupplier condition) {
    for (int millis = 0; !condition.getAsBoolean(); millis++) {
      assertThat(millis).isLessThan(60_000);
      runForMillis(1);
    }
  }

  <R> R callAdmin(AdminRequest<R> request) {
    return awaitResult(client.callAdminAsync(request));
  }

  <T> T awaitResult(CompletableFuture<T> call) {
    runUntil(call::isDone);
    return call.join();
  }
}
