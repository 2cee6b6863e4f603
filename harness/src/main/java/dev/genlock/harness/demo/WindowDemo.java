package dev.genlock.harness.demo;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.bench.AdminCalls;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The step of the demo that changes the window of an aggregate, and rolls that back. */
final class WindowDemo {
  private static final String DEPLOYMENT = "dispatch";
  private static final List<Integer> ORDER_AGES_IN_MINUTES = List.of(1, 2, 3, 20, 21);

  private final GenlockClient client;
  private final AdminCalls admin;
  private final Consumer<String> output;

  WindowDemo(GenlockClient client, Consumer<String> output) {
    this.client = client;
    this.output = output;
    admin = new AdminCalls(client);
  }

  void run() {
    applyWindow("15m", 1);
    SourceWriter writer = client.openWriter("orders", 1, null);
    ORDER_AGES_IN_MINUTES.forEach(minutes -> writeOrder(writer, minutes));
    admin.call(
        new AdminRequest.DeclareComplete(
            List.of("orders@1"), null, "the demo has no other orders", Watermark.BEGINNING));
    output.accept(
        "Restaurant %d had orders %s minutes ago."
            .formatted(RestaurantData.EXAMPLE_ID, ORDER_AGES_IN_MINUTES));
    try (FeatureReader oldModel = promoteGeneration(1)) {
      showCount("old model", oldModel, 3);
      applyWindow("30m", 2);
      output.accept("The new generation was computed from the stored events.");
      try (FeatureReader newModel = promoteGeneration(2)) {
        showCount("old model", oldModel, 3);
        showCount("new model", newModel, 5);
      }
      writeOrder(writer, 0);
      admin.call(new AdminRequest.Rollback(List.of(DEPLOYMENT), null, null, false));
      output.accept("One more order arrives, and the promotion is rolled back.");
      showCount("old model", oldModel, 4);
    }
  }

  private void applyWindow(String window, int generation) {
    String feature = "{name: order_count, type: int64, function: count, window: " + window + "}";
    admin.applyDefinitions(
        """
        sources:
          - name: orders
            timestamp_field: event_time
            event_id: order_id
            groupings: [{entities: [restaurant], retention: 1d}]
            max_lag: 1m
            max_idle: 10m
            columns: [{name: order_id, type: int64}]
        views:
          - {name: restaurant_orders, source: orders, group_by: [restaurant], max_staleness: 2m, features: [%s]}
        """
            .formatted(feature));
    admin.waitUntilReady(List.of("restaurant_orders@" + generation), _ -> {});
    output.accept("restaurant_orders@%d: %s".formatted(generation, feature));
  }

  private void writeOrder(SourceWriter writer, int ageInMinutes) {
    Instant time =
        Timestamps.toInstant(client.getClusterTimeMicros()).minus(Duration.ofMinutes(ageInMinutes));
    writer.write(
        List.of(
            Map.of(
                RestaurantData.KEY_FIELD,
                RestaurantData.EXAMPLE_ID,
                "order_id",
                ageInMinutes,
                "event_time",
                time)));
  }

  private FeatureReader promoteGeneration(int generation) {
    Manifest manifest =
        admin.call(
            new AdminRequest.CreateManifest(
                List.of("restaurant_orders@" + generation + ":*"), false));
    admin.call(new AdminRequest.PromoteDeployments(Map.of(DEPLOYMENT, manifest.id()), null));
    return client.openReader(DEPLOYMENT, manifest);
  }

  private void showCount(String model, FeatureReader reader, long expectedCount) {
    FeatureVector vector =
        reader.getVector(Map.of(RestaurantData.KEY_FIELD, RestaurantData.EXAMPLE_ID));
    if (!vector.isPresent(0) || vector.getLong(0) != expectedCount) {
      throw new GenlockException(
          ErrorCode.INTERNAL,
          "the %s read %s; expected %d".formatted(model, vector, expectedCount));
    }
    output.accept(
        "  %s: order_count = %d from restaurant_orders@%d"
            .formatted(model, vector.getLong(0), vector.getGeneration(0)));
  }
}
