package dev.genlock.harness.scenario;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.harness.history.Operation;
import dev.genlock.harness.history.Operation.Read;
import dev.genlock.harness.history.Operation.RowRead;
import dev.genlock.launcher.cluster.HttpCaller;
import dev.genlock.protocol.admin.AdminRequest;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A model server that reads the first deployment's initial manifest over HTTP. */
final class GatewayReader implements Actor {
  /** A lease of 3 s and this delay of the reply stay within the 5 s of P5. */
  private static final Duration TIMEOUT = Duration.ofMillis(1800);

  private static final Duration READ_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_IN_FLIGHT_COUNT = 64;

  private final Caller caller;
  private final ScenarioSchema schema;
  private final ScenarioSettings settings;
  private final HttpCaller http;
  private final URI url;
  private @Nullable Manifest manifest;

  GatewayReader(
      Caller caller,
      ScenarioSchema schema,
      ScenarioSettings settings,
      HttpCaller http,
      URI gatewayUrl) {
    this.caller = caller;
    this.schema = schema;
    this.settings = settings;
    this.http = http;
    this.url = gatewayUrl.resolve("/v1/vectors");
  }

  @Override
  public CompletableFuture<Void> run(BooleanSupplier stopped) {
    return caller
        .repeatUntil(this::tryCreateManifest)
        .thenCompose(
            _ ->
                new CallStream(caller, MAX_IN_FLIGHT_COUNT)
                    .run(
                        READ_INTERVAL,
                        stopped,
                        () -> readVector(caller.pickKey(settings.keyCount()))));
  }

  @Override
  public CompletableFuture<Void> runFinalCalls() {
    return readVector(0);
  }

  private CompletableFuture<Boolean> tryCreateManifest() {
    return caller
        .delayRandomly(Duration.ofMillis(200))
        .thenCompose(
            _ ->
                caller.callAdmin(
                    new AdminRequest.CreateManifest(schema.getInitialFeatures(), false)))
        .thenApply(
            reply -> {
              manifest = reply.orElse(null);
              return reply.isPresent();
            });
  }

  private CompletableFuture<Void> readVector(long key) {
    String manifestId = Objects.requireNonNull(manifest).id();
    String deployment = schema.getDeployment(0);
    Map<String, Long> keys = new TreeMap<>();
    manifest.views().forEach(binding -> keys.put(binding.keyFields().getFirst(), key));
    String body =
        JsonCodec.getMapper()
            .writeValueAsString(
                Map.of(
                    "deployment", deployment, "manifest", manifestId, "entities", List.of(keys)));
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .timeout(TIMEOUT);
    long invokeNanos = caller.clock().getAsLong();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .handleAsync(
            (response, failure) -> {
              Read read = new Read(deployment, manifestId, 0, List.of());
              ErrorCode error = ErrorCode.UNAVAILABLE;
              if (failure == null) {
                JsonNode reply = JsonCodec.getMapper().readTree(response.body());
                error =
                    response.statusCode() == 200
                        ? null
                        : ErrorCode.valueOf(reply.at("/error/code").asString());
                if (error == null) {
                  read =
                      new Read(
                          deployment,
                          manifestId,
                          reply.get("epoch").asLong(),
                          describeRows(key, reply));
                }
              }
              caller
                  .recorder()
                  .accept(
                      new Operation(
                          caller.name(), invokeNanos, caller.clock().getAsLong(), read, error));
              return null;
            },
            caller.loop()::execute);
  }

  private static List<RowRead> describeRows(long key, JsonNode reply) {
    JsonNode features = reply.get("features");
    JsonNode vector = reply.get("vectors").get(0);
    List<RowRead> rows = new ArrayList<>();
    for (int first = 0; first < features.size(); first += ScenarioSchema.FEATURE_COUNT) {
      FeatureStatus status = getStatus(vector, first);
      boolean present = status != FeatureStatus.NOT_FOUND && status != FeatureStatus.STALE;
      JsonNode eventTime = vector.get("event_times").get(first);
      Object[] values =
          IntStream.range(first, first + ScenarioSchema.FEATURE_COUNT)
              .mapToObj(index -> getValue(vector, index))
              .toArray();
      rows.add(
          new RowRead(
              features.get(first).get("view").asString(),
              features.get(first).get("generation").asInt(),
              key,
              present ? FeatureStatus.PRESENT : status,
              eventTime.isNull()
                  ? 0
                  : ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(eventTime.asString())),
              present ? ScenarioSchema.combine(values) : 0));
    }
    return rows;
  }

  private static FeatureStatus getStatus(JsonNode vector, int index) {
    return FeatureStatus.valueOf(vector.get("statuses").get(index).asString());
  }

  private static Object getValue(JsonNode vector, int index) {
    JsonNode value = vector.get("values").get(index);
    if (value.isNull()) {
      return getStatus(vector, index);
    }
    return value.isNumber() ? value.numberValue() : value.asString();
  }
}
