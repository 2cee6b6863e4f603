package dev.genlock.gateway;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.image.Address;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.registry.node.RegistryNodeSettings;
import dev.genlock.registry.server.RegistryServer;
import dev.genlock.registry.server.RegistrySettings;
import dev.genlock.store.node.StoreNodeSettings;
import dev.genlock.store.server.StoreServer;
import dev.genlock.store.server.StoreSettings;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.testing.FreePorts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A gateway, one registry node and one store node in this JVM, and an HTTP client for them. */
final class GatewayFixture implements AutoCloseable {
  static final String DEFINITIONS =
      """
      entities: [{name: shop, key: shop_id, type: int64}]
      sources:
        - {name: NAME, entities: [shop], timestamp_field: at, initial_load: none, max_lag: never,
           columns: [{name: seconds, type: float64}]}
      views:
        - {name: NAME, source: NAME, max_staleness: never,
           features: [{name: time, type: float64, expression: seconds}]}
      """;

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  record Reply(int status, String body) {
    JsonNode expectSuccess() {
      assertEquals(200, status, body);
      return parseJson(body);
    }

    void expectError(int expectedStatus, String expectedCode, String expectedMessage) {
      assertEquals(expectedStatus, status, body);
      JsonNode error = parseJson(body).path("error");
      assertEquals(expectedCode, error.path("code").asString(), body);
      assertTrue(error.path("message").asString().contains(expectedMessage), body);
    }
  }

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Address storeAddress;
  private final RegistryServer registry;
  private final StoreServer store;

  private GatewayServer gateway;

  /** The reply of /health before the other nodes were started. */
  final Reply initialHealth;

  GatewayFixture(Path directory) throws IOException {
    List<Address> addresses = findFreeAddresses(5);
    storeAddress = addresses.get(2);
    List<Address> registries = List.of(addresses.get(0));
    gateway = GatewayServer.start(new GatewaySettings(addresses.get(4), List.of(storeAddress)));
    initialHealth = get("/health");
    registry =
        RegistryServer.start(
            new RegistrySettings(
                new RegistryNodeSettings(addresses.get(0), registries, 1, TIMEOUT),
                addresses.get(1).port(),
                directory.resolve("registry"),
                true,
                false));
    StoreNodeSettings node =
        new StoreNodeSettings(
            "store-1",
            "zone-1",
            storeAddress,
            addresses.get(3),
            registries,
            1L << 30,
            BatchLimits.DEFAULT);
    store =
        StoreServer.start(
            new StoreSettings(node, directory.resolve("store"), "127.0.0.1", 1),
            new SimpleMeterRegistry());
    await().atMost(TIMEOUT).until(() -> get("/health").status() == 200);
  }

  /** Parses JSON in which single quotes stand for double quotes. */
  static JsonNode parseLiteral(String text) {
    return parseJson(text.replace('\'', '"'));
  }

  private static JsonNode parseJson(String text) {
    return JsonCodec.getMapper().readTree(text);
  }

  Address getStoreAddress() {
    return storeAddress;
  }

  int getPort() {
    return gateway.getPort();
  }

  GenlockClient connectClient() {
    return GenlockClient.connect(List.of(storeAddress), ClientOptions.DEFAULT);
  }

  Reply get(String path) {
    return send(createRequest(path));
  }

  /** Posts {@code body}, in which single quotes stand for double quotes. */
  Reply post(String path, String body, String... headers) {
    HttpRequest.Builder request =
        createRequest(path).POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    return send(headers.length == 0 ? request : request.headers(headers));
  }

  /** Replaces the gateway by a new one on another port. */
  void restartGateway() {
    gateway.close();
    gateway =
        GatewayServer.start(
            new GatewaySettings(new Address("127.0.0.1", 0), List.of(storeAddress)));
  }

  void stopRegistry() {
    registry.close();
  }

  /** Creates a source and a view from {@link #DEFINITIONS}. */
  void applyDefinitions(String name) {
    post("/v1/definitions", DEFINITIONS.replace("NAME", name)).expectSuccess();
    waitUntilReady(name, 1);
  }

  void waitUntilReady(String view, int generation) {
    String path = "/v1/views/" + view + "/generations/" + generation;
    await()
        .atMost(TIMEOUT)
        .until(() -> get(path).expectSuccess().path("state").asString().equals("READY"));
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + getPort() + path))
        .timeout(TIMEOUT);
  }

  private Reply send(HttpRequest.Builder request) {
    try {
      HttpResponse<String> response =
          http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return new Reply(response.statusCode(), response.body());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }

  private static List<Address> findFreeAddresses(int count) {
    return Stream.generate(() -> new Address("127.0.0.1", FreePorts.findPort()))
        .limit(count)
        .toList();
  }

  @Override
  public void close() {
    http.close();
    gateway.close();
    store.close();
    registry.close();
  }
}
