package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.manifest.Manifest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * A client of a {@link FakeCluster}. The view {@code prep} has three generations over restaurants,
 * whose {@code minutes} for key 7 equal the generation's number. {@code zone} has string keys.
 */
abstract class ClientFixture {
  static final long MAX_STALENESS_MILLIS = 60_000;
  static final Map<String, Object> KEYS = Map.of("restaurant_id", 7L, "zone_id", "north");
  static final SourceDefinition ORDERS =
      createSource(
          "orders", new EntityDefinition("restaurant", "restaurant_id", ValueType.INT64), null);
  static final SourceDefinition ZONES =
      createSource("zones", new EntityDefinition("zone", "zone_id", ValueType.STRING), "job-7");

  final FakeCluster cluster = new FakeCluster();
  final VirtualLoop loop = cluster.loop;
  final Manifest manifest;
  GenlockClient client;

  ClientFixture() {
    for (int number = 1; number <= 3; number++) {
      double minutes = number;
      cluster.addView(
          number,
          createView(
              "prep",
              ORDERS,
              FeatureDefinition.of("minutes", ValueType.FLOAT64, "amount * " + minutes),
              FeatureDefinition.of("label", ValueType.STRING, "string(amount)")));
      cluster.putRow("prep@" + number, 7L, 0, row -> row.setDouble(0, minutes));
    }
    cluster.addView(
        1, createView("zone", ZONES, FeatureDefinition.of("amount", ValueType.FLOAT64, null)));
    cluster.putRow("zone@1", "north", 0, row -> row.setDouble(0, 50));
    cluster.addSource(ORDERS);
    cluster.addSource(ZONES);
    manifest = cluster.createManifest("prep@1,2:minutes", "prep@1,2:label", "zone@1:amount");
    cluster.admit("eta", manifest, "prep@1", "zone@1");
  }

  static SourceDefinition createSource(String name, EntityDefinition entity, String revision) {
    List<ColumnDefinition> columns = List.of(ColumnDefinition.of("amount", ValueType.FLOAT64));
    return new SourceDefinition(
        name, List.of(entity), "event_time", revision, columns, InitialLoad.NONE, null, null, null);
  }

  static ViewDefinition createView(
      String name, SourceDefinition source, FeatureDefinition... features) {
    return new ViewDefinition(
        name, source, List.of(features), Duration.ofMillis(MAX_STALENESS_MILLIS), null, null);
  }

  GenlockClient connect() {
    return connect(ClientOptions.DEFAULT);
  }

  GenlockClient connect(ClientOptions options) {
    List<Address> addresses = cluster.nodes.values().stream().map(FakeNode::getAddress).toList();
    client = GenlockClient.create(addresses, options, cluster, loop);
    awaitResult(client.whenConnected());
    return client;
  }

  FeatureReader openReader() {
    return awaitResult((client == null ? connect() : client).openReaderAsync("eta", manifest));
  }

  FeatureVector readVector(FeatureReader reader) {
    return awaitResult(reader.getVectorAsync(KEYS));
  }

  FakeNode getNode(String id) {
    return cluster.nodes.get(id);
  }

  FakeNode findMetadataNode() {
    return cluster.nodes.values().stream()
        .filter(FakeNode::isMetadataNode)
        .findFirst()
        .orElseThrow();
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    return loop.runUntilDone(future).join();
  }

  /** Waits for {@code future} to fail with {@code expectedCode}, and returns the error. */
  GenlockException awaitFailure(CompletableFuture<?> future, ErrorCode expectedCode) {
    Throwable error = loop.runUntilDone(future).handle((result, failure) -> failure).join();
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    assertThat(cause).isInstanceOf(GenlockException.class);
    assertThat(((GenlockException) cause).getCode()).as(cause.getMessage()).isEqualTo(expectedCode);
    return (GenlockException) cause;
  }
}
