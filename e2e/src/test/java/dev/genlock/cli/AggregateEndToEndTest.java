package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.GenlockClient;
import dev.genlock.launcher.cluster.ClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An event source on real processes, through an added column, an erasure and a restore. */
class AggregateEndToEndTest {
  private static final String DEFINITIONS =
      """
      entities: [{name: customer, key: customer_id, type: int64}, {name: zone, key: zone_id, type: int64}]
      sources:
        - name: orders
          timestamp_field: event_time
          event_id: order_id
          groupings: [{entities: [customer], retention: 2d}, {entities: [zone], retention: 2d}]
          max_lag: 1h
          max_idle: 1h
          columns: [{name: order_id, type: int64}]
      views:
        - name: zones
          source: orders
          group_by: [zone]
          max_staleness: 1h
          features:
            - {name: order_count, type: int64, function: count, window: 1d}
            - {name: customer_count, type: int64, function: distinct_count, expression: customer_id, window: 1d}
        - name: customers
          source: orders
          group_by: [customer]
          max_staleness: 1h
          features: [{name: order_count, type: int64, function: count, window: 1d}]
      """;
  private static final int ORDER_COUNT = 5000;

  @TempDir Path directory;
  private final Instant startTime = Instant.now().minus(Duration.ofMinutes(10));

  @Test
  void keepsItsAggregatesThroughAnAddedColumnAnErasureAndARestore() throws IOException {
    Path backup = directory.resolve("backup");
    Path erasures = directory.resolve("erasures.json");
    ClusterOptions options = ClusterOptions.DEFAULT.withFreeBasePort().withRegistryNodeCount(1);
    try (TestCluster cluster = new TestCluster(options.withStoreNodeCount(1));
        GenlockClient client = cluster.connectClient()) {
      applyDefinitions(cluster, DEFINITIONS);
      loadOrders(cluster, "orders@1");
      assertThat(readValues(client, "zones", 1)).containsExactly(5000L, 10L);

      applyDefinitions(
          cluster,
          DEFINITIONS.replace("int64}]\nviews", "int64}, {name: tip, type: float64}]\nviews"));
      assertThat(readValues(client, "zones", 2)).containsOnly("STALE");
      loadOrders(cluster, "orders@2");
      Map<String, Object> retraction =
          Map.of(
              "customer_id",
              1,
              "zone_id",
              1,
              "order_id",
              1,
              "event_time",
              startTime.plusMillis(1),
              "_delete",
              true);
      client.openWriter("orders", 2, null).write(List.of(retraction));
      assertCounts(client, 499L, 4999L, 10L);

      cluster.runForJson("backup", "--output", backup);
      cluster.runForJson("erase", "customer=1", "--wait");
      assertCounts(client, 0L, 4999L, 9L);
      cluster.runForJson("erasures", "export", erasures);
    }

    try (TestCluster cluster = new TestCluster(options.withStoreNodeCount(3));
        GenlockClient client = cluster.connectClient()) {
      cluster.runForJson("restore", backup, "--erasures", erasures);
      await()
          .ignoreExceptions()
          .untilAsserted(
              () -> assertThat(readValues(client, "zones", 2)).containsOnly("INCOMPLETE"));

      client.requireEpoch(
          cluster
              .runForJson(
                  "source",
                  "declare-complete",
                  "orders@1",
                  "orders@2",
                  "--until=now",
                  "--reason=idle")
              .path("epoch")
              .asLong());
      assertCounts(client, 0L, 4999L, 9L);
    }
  }

  private void applyDefinitions(TestCluster cluster, String text) throws IOException {
    cluster.runForJson(
        "apply", Files.writeString(directory.resolve("features.yaml"), text), "--wait");
  }

  private void loadOrders(TestCluster cluster, String source) throws IOException {
    StringBuilder text = new StringBuilder("customer_id,zone_id,order_id,event_time,tip\n");
    for (int id = 0; id < ORDER_COUNT; id++) {
      text.append("%d,1,%d,%s,0\n".formatted(id % 10, id, startTime.plusMillis(id)));
    }
    cluster.runForJson(
        "load",
        source,
        Files.writeString(directory.resolve("orders.csv"), text),
        "--complete-since=beginning");
  }

  /** Asserts the values of customer 1 and zone 1 in both generations. */
  private static void assertCounts(
      GenlockClient client, long customerOrderCount, long zoneOrderCount, long customerCount) {
    for (int generation = 1; generation <= 2; generation++) {
      assertThat(readValues(client, "customers", generation)).containsExactly(customerOrderCount);
      assertThat(readValues(client, "zones", generation))
          .containsExactly(zoneOrderCount, customerCount);
    }
  }

  private static List<Object> readValues(GenlockClient client, String view, int generation) {
    try (FeatureReader reader = client.openViewReader(view, generation)) {
      FeatureVector vector =
          reader.getVector(Map.of(view.equals("zones") ? "zone_id" : "customer_id", 1));
      return IntStream.range(0, vector.getFeatureCount())
          .mapToObj(
              index ->
                  Objects.<Object>requireNonNullElse(
                      vector.getValue(index), vector.getStatus(index).name()))
          .toList();
    }
  }
}
