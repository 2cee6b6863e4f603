package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** A simulated cluster with the event source {@code sales}, grouped by customer and by shop. */
abstract class EventClusterFixture extends SourceClusterFixture {
  private static final String SOURCE =
      """
      entities:
        - {name: customer, key: id, type: int64}
        - {name: shop, key: shop_id, type: string}
      sources:
        - name: sales
          timestamp_field: time
          event_id: sale_id
          groupings: [{entities: [customer], retention: 1h}, {entities: [shop], retention: %s}]
          max_lag: 1m
          max_idle: 10m
          columns: [{name: sale_id, type: int64}, {name: amount, type: float64}]
      """;

  SourceWriter sales;
  String shopRetention = "1h";

  /** One version of an event. A null {@code shop} or {@code amount} is a null column. */
  record Sale(long customer, String shop, long timeMicros, long id, Double amount) {
    Map<String, Object> toRow() {
      Map<String, Object> row = toRetraction();
      row.remove("_delete");
      row.put("shop_id", shop);
      row.put("amount", amount);
      return row;
    }

    Map<String, Object> toRetraction() {
      Map<String, Object> row = new HashMap<>();
      row.put("id", customer);
      row.put("shop_id", shop == null ? "none" : shop);
      row.put("time", Timestamps.toInstant(timeMicros));
      row.put("sale_id", id);
      row.put("_delete", true);
      return row;
    }
  }

  /** Starts the cluster with {@code views}, and declares the source complete. */
  void startEventCluster(int storeCount, String views) {
    startCluster(storeCount);
    applyViews(views);
    sales = awaitResult(client.openWriterAsync("sales", 1, null));
    declareComplete();
  }

  private void declareComplete() {
    callAdmin(
        new AdminRequest.DeclareComplete(List.of("sales@1"), null, "test", Watermark.BEGINNING));
    runForMillis(3000);
  }

  void applyViews(String views) {
    String text = SOURCE.formatted(shopRetention) + "views:\n" + views;
    callAdmin(new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("b.yaml", text))));
  }

  FeatureReader openReadyView(String name, int number) {
    runUntil(
        () ->
            cluster.getImage().views().values().stream()
                .anyMatch(
                    view ->
                        view.definition().name().equals(name)
                            && view.number() == number
                            && view.state() == GenerationState.READY));
    return retryUntilDone(() -> client.openViewReaderAsync(name, number));
  }

  void writeRows(List<Map<String, Object>> rows) {
    retryUntilDone(() -> sales.writeAsync(rows));
  }

  /** Returns each feature's value, or else its status. */
  List<Object> readValues(FeatureReader reader, Map<String, ?> key) {
    return listValues(retryUntilDone(() -> reader.getVectorAsync(key)));
  }

  static List<Object> listValues(FeatureVector vector) {
    List<Object> values = new ArrayList<>();
    for (int index = 0; index < vector.getFeatureCount(); index++) {
      FeatureStatus status = vector.getStatus(index);
      values.add(status == FeatureStatus.PRESENT ? vector.getValue(index) : status);
    }
    return values;
  }

  <T> T retryUntilDone(Supplier<CompletableFuture<T>> startCall) {
    for (int attempt = 1; ; attempt++) {
      try {
        return awaitResult(startCall.get());
      } catch (CompletionException e) {
        assertThat(e.getCause() instanceof GenlockException cause && cause.getCode().isRetryable())
            .as("whether %s is retryable", e.getCause())
            .isTrue();
        assertThat(attempt).as("attempts, the last with %s", e.getCause()).isLessThan(40);
        runForMillis(250);
      }
    }
  }
}
