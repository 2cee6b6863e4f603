package dev.genlock.launcher.cluster;

import dev.genlock.core.json.JsonCodec;
import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.protocol.security.ClientCredentials;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Asks local nodes over HTTP whether they serve. */
public final class HealthProbe implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final HttpCaller http;

  public HealthProbe(@Nullable ClientCredentials credentials) {
    http = new HttpCaller(credentials);
  }

  public boolean isReady(LocalNode node) {
    return fetchBody(node.getMetricsUrl().resolve("/health")).isPresent();
  }

  /** Returns whether a store node reports that another node may stop. */
  public boolean isReplicated(LocalNode store) {
    return fetchBody(store.getMetricsUrl().resolve("/replicated")).isPresent();
  }

  /** Returns whether the gateway answers that the token is not valid. */
  boolean isTokenRefused(URI gatewayUrl) {
    return fetchResponse(gatewayUrl.resolve("/v1/cluster"))
        .filter(response -> response.statusCode() == HttpURLConnection.HTTP_UNAUTHORIZED)
        .isPresent();
  }

  /** Returns the registry's counts of shards, unless the gateway or the registry is unavailable. */
  Optional<NodesReply.ShardHealth> fetchShardHealth(URI gatewayUrl) {
    return fetchNodes(gatewayUrl).map(NodesReply::shards);
  }

  /** Returns the registry's list of nodes, unless the gateway or the registry is unavailable. */
  public Optional<NodesReply> fetchNodes(URI gatewayUrl) {
    return fetchBody(gatewayUrl.resolve("/v1/cluster"))
        .map(body -> JsonCodec.read(body, NodesReply.class));
  }

  /** Returns the value of a metric without labels, unless the node is unavailable or lacks it. */
  public Optional<Double> fetchMetric(LocalNode node, String name) {
    return fetchBody(node.getMetricsUrl().resolve("/metrics")).stream()
        .flatMap(body -> new String(body, StandardCharsets.UTF_8).lines())
        .filter(line -> line.startsWith(name + " "))
        .map(line -> Double.valueOf(line.substring(name.length())))
        .findFirst();
  }

  private Optional<byte[]> fetchBody(URI url) {
    return fetchResponse(url)
        .filter(response -> response.statusCode() == 200)
        .map(HttpResponse::body);
  }

  private Optional<HttpResponse<byte[]>> fetchResponse(URI url) {
    return http.sendAsync(
            HttpRequest.newBuilder(url).timeout(REQUEST_TIMEOUT), BodyHandlers.ofByteArray())
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .join();
  }

  @Override
  public void close() {
    http.close();
  }
}
