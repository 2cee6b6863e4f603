package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.core.json.JsonCodec;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.HttpCaller;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.protocol.security.ClientCredentials;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A temporary cluster with TLS, one store node, and HTTP calls to its gateway. */
final class SecureGateway implements AutoCloseable {
  final LocalCluster cluster;

  SecureGateway() {
    this(1);
  }

  SecureGateway(int registryNodeCount) {
    cluster =
        LocalCluster.startTemporary(
            ClusterOptions.DEFAULT
                .withFreeBasePort()
                .withRegistryNodeCount(registryNodeCount)
                .withStoreNodeCount(1)
                .withSecure(true)
                .withJvmOptions(List.of("-XX:TieredStopAtLevel=1")));
  }

  /** Returns a file with a new token. */
  Path issueToken(String... roles) throws IOException {
    return Files.writeString(
        Files.createTempFile(cluster.getDirectory(), "test", ".token"),
        cluster.getAuthority().issueToken("test", List.of(roles), Duration.ofHours(1)).text());
  }

  /** Sends a POST, in whose body single quotes stand for double quotes, or with no body a GET. */
  HttpResponse<String> send(Path tokenFile, String path, String body) {
    HttpRequest.Builder request = HttpRequest.newBuilder(cluster.getUrl().resolve(path));
    if (!body.isEmpty()) {
      request.POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    }
    try (HttpCaller caller =
        new HttpCaller(
            ClientCredentials.fromFiles(cluster.getAuthority().getCaFile(), tokenFile))) {
      return caller.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    }
  }

  /** Like {@link #send} with the admin token, for a call that must succeed. */
  JsonNode callAsAdmin(String path, String body) {
    HttpResponse<String> response = send(cluster.getAuthority().getAdminTokenFile(), path, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JsonCodec.getMapper().readTree(response.body());
  }

  /** Applies {@code definitions} and waits until each of their views is ready. */
  void apply(String definitions) {
    List<String> names =
        callAsAdmin("/v1/definitions", definitions).path("views").findValuesAsString("name");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                callAsAdmin("/v1/status", "").path("views").values().stream()
                    .filter(view -> names.contains(view.path("name").asString()))
                    .noneMatch(view -> view.path("state").asString().equals("BACKFILLING")));
  }

  /** Promotes a new manifest of {@code features}, and returns its id. */
  String promote(String deployment, String... features) {
    String id =
        callAsAdmin("/v1/manifests", "{'features':['" + String.join("','", features) + "']}")
            .path("id")
            .asString();
    callAsAdmin("/v1/promotions", "{'deployments':{'%s':'%s'}}".formatted(deployment, id));
    return id;
  }

  @Override
  public void close() {
    cluster.close();
  }
}
