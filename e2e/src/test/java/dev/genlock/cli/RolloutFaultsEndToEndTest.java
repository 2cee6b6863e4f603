package dev.genlock.cli;

import static dev.genlock.cli.TestCluster.formatRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.genlock.cli.CheckedLoad.ModelServer;
import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.GenerationState;
import dev.genlock.harness.history.Operation;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.protocol.serving.RouteKey;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Rolls out on a real cluster under checked load while clients and store nodes fail. */
class RolloutFaultsEndToEndTest {
  private static final long FENCE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int BACKFILL_ROW_COUNT = 1_500_000;
  private static final int BATCH_ROW_COUNT = 10_000;
  private static final long FIRST_BACKFILL_KEY = 1000;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void pausedAndCutOffClientsGetNothingFromAManifestThatWasRevokedMeanwhile() {
    try (CheckedLoad load = new CheckedLoad(cluster, "stale", 20)) {
      String deployment = load.getSchema().getDeployment(1);
      applyGeneration(load, "stale_demand", 2);
      waitUntilReady(load, "stale_demand", 2);
      RouteKey route = new RouteKey(deployment, createManifest(load, "stale_demand@2:*"));
      Map<String, String> target = Map.of(deployment, route.manifestId());
      assertThat(load.callAdmin(new AdminRequest.Admit(target, null))).isPresent();
      load.getScenario().announceRoute(route);
      List<ModelServer> servers = load.getModelServers();
      servers.forEach(
          server -> load.waitForRead(server, read -> read.succeeded() && isReadOf(route, read)));

      ModelServer cutOff = servers.get(0);
      CompletableFuture.runAsync(cutOff.network()::cutConnections, cutOff.caller().loop()::execute)
          .join();
      CompletableFuture<Void> paused = new CompletableFuture<>();
      CompletableFuture<Void> resumed = new CompletableFuture<>();
      servers
          .get(1)
          .caller()
          .loop()
          .execute(
              () -> {
                paused.complete(null);
                resumed.join();
              });
      paused.join();
      long rollbackEpoch;
      long fenceNanos;
      try {
        assertThat(load.callAdmin(new AdminRequest.PromoteDeployments(target, null))).isPresent();
        rollbackEpoch =
            load.callAdmin(new AdminRequest.Rollback(List.of(deployment), null, null, true))
                .orElseThrow()
                .epoch();
        fenceNanos = load.getNowNanos() + FENCE_NANOS;
        load.waitForRead(
            servers.get(2), read -> read.succeeded() && read.invokeNanos() > fenceNanos);
      } finally {
        resumed.complete(null);
        cutOff.caller().loop().execute(cutOff.network()::restoreConnections);
      }

      for (ModelServer server : servers) {
        load.waitForRead(server, read -> read.invokeNanos() > fenceNanos && read.succeeded());
        load.waitForRead(
            server,
            read -> isReadOf(route, read) && read.error() == ErrorCode.MANIFEST_NOT_ADMITTED);
      }
      assertThat(load.getOperations())
          .filteredOn(read -> read.call() instanceof Operation.Read && read.succeeded())
          .filteredOn(read -> read.completeNanos() > fenceNanos)
          .noneMatch(read -> isReadOf(route, read))
          .allMatch(read -> ((Operation.Read) read.call()).epoch() >= rollbackEpoch);
    }
  }

  @Test
  void killingPrimariesMidwayOnlyDelaysABackfillAndItsPromotion() {
    LocalCluster processes = cluster.getProcesses();
    try (CheckedLoad load = new CheckedLoad(cluster, "partial", 2)) {
      writeBackfillRows(load.getClient());
      // Generation 2 loses the node with the most primaries, and generation 3 every replica.
      for (int generation = 2; generation <= 3; generation++) {
        cluster.waitUntilReplicated();
        List<String> nodeIds =
            load.getClient().callAdmin(new AdminRequest.GetNodes()).storeNodes().stream()
                .sorted(Comparator.comparingInt(node -> -node.primaryCount()))
                .limit(generation == 2 ? 1 : 3)
                .map(NodesReply.StoreNode::id)
                .toList();
        applyGeneration(load, "partial_demand", generation);
        RouteKey route =
            new RouteKey(
                load.getSchema().getDeployment(1),
                createManifest(load, "partial_demand@" + generation + ":*"));
        AdminRequest.PromoteDeployments promotion =
            new AdminRequest.PromoteDeployments(
                Map.of(route.deployment(), route.manifestId()), null);
        assertNotReady(load, promotion);
        AdminRequest.GetStatus query =
            new AdminRequest.GetStatus(List.of(), List.of("partial_demand"), List.of());
        double progress =
            await()
                .pollInterval(Duration.ofMillis(10))
                .atMost(CheckedLoad.TIMEOUT)
                .until(
                    () -> load.getClient().callAdmin(query).views().getLast().backfillProgress(),
                    value -> value > 0.05);

        nodeIds.parallelStream().forEach(processes::killNode);
        assertThat(progress).as("progress before the kill").isLessThan(1);
        if (generation == 2) {
          assertNotReady(load, promotion);
        } else {
          processes.startMissingNodes();
        }

        await().atMost(CheckedLoad.TIMEOUT).until(() -> load.callAdmin(promotion).isPresent());
        load.getScenario().announceRoute(route);
        assertBackfillRowsAreServed(load.getClient(), generation);
        load.getModelServers()
            .forEach(
                server ->
                    load.waitForRead(server, read -> read.succeeded() && isReadOf(route, read)));
        processes.startMissingNodes();
      }
      cluster.waitUntilReplicated();
    }
  }

  @Test
  void nodeThatWasReadyBeforeItCrashedServesNothingUntilItRejoins() throws IOException {
    try (CheckedLoad _ = new CheckedLoad(cluster, "rejoining", 2)) {
      restartOutdatedNodeAlone();
    }
  }

  private static void restartOutdatedNodeAlone() throws IOException {
    LocalCluster processes = cluster.getProcesses();
    Instant now = Instant.now();
    cluster.applyView("rejoin", "s");
    cluster.runForJson("push", "rejoin_stats@1", formatRow(7, now, 1));
    cluster.waitUntilReplicated();
    processes.killNode("store-1");
    cluster.runWhenAvailable("push", "rejoin_stats@1", formatRow(7, now.plusSeconds(1), 2));
    processes.killNode("store-2");
    processes.killNode("store-3");

    processes.launchNode("store-1");
    try (GenlockClient client =
            GenlockClient.connect(processes.getNode("store-1").getAddress().toString());
        FeatureReader reader = client.openViewReader("rejoin", 1)) {
      Map<String, Long> key = Map.of("restaurant_id", 7L);
      assertThatThrownBy(() -> reader.getVector(key))
          .isInstanceOfSatisfying(
              GenlockException.class, error -> assertThat(error.getCode().isRetryable()).isTrue());

      processes.startMissingNodes();
      assertThat(
              await()
                  .atMost(CheckedLoad.TIMEOUT)
                  .ignoreException(GenlockException.class)
                  .until(() -> reader.getVector(key).getDouble(0), _ -> true))
          .isEqualTo(2);
    } finally {
      processes.startMissingNodes();
    }
    cluster.waitUntilReplicated();
  }

  private static void writeBackfillRows(GenlockClient client) {
    SourceWriter writer = client.openWriter("partial_zone_stats", 1, "job-1");
    Instant now = Instant.now();
    listBatchStarts()
        .parallel()
        .forEach(
            start ->
                writer.write(
                    LongStream.range(start, start + BATCH_ROW_COUNT)
                        .mapToObj(
                            key ->
                                Map.of(
                                    "partial_zone_id",
                                    key,
                                    "event_time",
                                    now,
                                    "amount",
                                    key,
                                    "divisor",
                                    1,
                                    "label",
                                    "x"))
                        .toList()));
  }

  private static void assertBackfillRowsAreServed(GenlockClient client, int generation) {
    try (FeatureReader reader = client.openViewReader("partial_demand", generation)) {
      listBatchStarts()
          .forEach(
              start -> {
                FeatureBatch batch =
                    reader.getVectors(
                        LongStream.range(start, start + BATCH_ROW_COUNT)
                            .mapToObj(key -> Map.of("partial_zone_id", key))
                            .toList());
                for (int index = 0; index < BATCH_ROW_COUNT; index++) {
                  assertThat(batch.getVector(index).getValue(0))
                      .isEqualTo((start + index) * 1000 + generation);
                }
              });
    }
  }

  private static LongStream listBatchStarts() {
    return LongStream.range(0, BACKFILL_ROW_COUNT / BATCH_ROW_COUNT)
        .map(batch -> FIRST_BACKFILL_KEY + batch * BATCH_ROW_COUNT);
  }

  private static void assertNotReady(CheckedLoad load, AdminRequest.PromoteDeployments promotion) {
    assertThat(load.callAdmin(promotion)).isEmpty();
    assertThat(load.getOperations())
        .filteredOn(
            operation ->
                operation.call() instanceof Operation.Admin admin
                    && admin.request().equals(promotion))
        .extracting(Operation::error)
        .containsOnly(ErrorCode.GENERATION_NOT_READY);
  }

  private static void applyGeneration(CheckedLoad load, String view, int generation) {
    AdminRequest.DefinitionFile file =
        new AdminRequest.DefinitionFile(
            "view.yaml", load.getSchema().formatDefinition(view, generation));
    assertThat(load.callAdmin(new AdminRequest.Apply(List.of(file)))).isPresent();
  }

  private static void waitUntilReady(CheckedLoad load, String view, int generation) {
    await()
        .atMost(CheckedLoad.TIMEOUT)
        .until(
            () ->
                load.getClient().callAdmin(new AdminRequest.GetView(view, generation)).state()
                    == GenerationState.READY);
  }

  private static String createManifest(CheckedLoad load, String feature) {
    return load.callAdmin(new AdminRequest.CreateManifest(List.of(feature), false))
        .orElseThrow()
        .id();
  }

  private static boolean isReadOf(RouteKey route, Operation operation) {
    return operation.call() instanceof Operation.Read read
        && route.equals(new RouteKey(read.deployment(), read.manifestId()));
  }
}
