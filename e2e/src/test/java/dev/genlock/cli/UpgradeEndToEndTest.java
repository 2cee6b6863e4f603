package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.cli.command.GatewayClient;
import dev.genlock.cli.command.Output;
import dev.genlock.client.GenlockClient;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.Directories;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.NodeRole;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Opens the data directory and the backup that each release wrote, and compares the answers with
 * the ones that the release gave. See {@code src/test/releases/README.md}.
 */
@ParameterizedClass
@ValueSource(strings = "0.1.0")
class UpgradeEndToEndTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The fields of a status that do not depend on the time or on the memory layout. */
  private static final Map<String, List<String>> STORED_FIELDS =
      Map.of(
          "sources", List.of("name", "generation", "complete", "newest_event_time", "gaps"),
          "views", List.of("name", "generation", "state", "fingerprint", "source"),
          "deployments", List.of("name", "active_manifest", "rollback_manifest"));

  private final String release;
  @TempDir Path directory;

  UpgradeEndToEndTest(String release) {
    this.release = release;
  }

  @BeforeEach
  void extractArchive() throws IOException, InterruptedException {
    String archive = "src/test/releases/" + release + ".tar.gz";
    assertThat(
            new ProcessBuilder("tar", "-xzf", archive, "-C", directory.toString())
                .start()
                .waitFor())
        .as("the exit code of tar for %s", archive)
        .isZero();
  }

  @Test
  void dataDirectoryOpensWithAllItsState() {
    try (TestCluster cluster = TestCluster.open(waitForRecordedPorts())) {
      cluster.waitUntilReplicated();
      assertRecordedState(cluster);
      assertThat(cluster.runForJson("status").at("/sources/1/writers/0/open").asBoolean()).isTrue();
      // A node that cannot read its disk moves it aside, and is rebuilt without an error.
      assertThat(Directories.listTree(directory))
          .noneMatch(path -> path.getFileName().toString().startsWith("quarantine-"));
      assertChangesApply(cluster);

      // The directories now hold files of both versions.
      cluster.getProcesses().killAllNodes();
      cluster.getProcesses().startMissingNodes();
      assertChangesAreServed(cluster);
    }
  }

  @Test
  void backupRestoresWithAllItsState() {
    try (TestCluster cluster =
        new TestCluster(
            ClusterOptions.DEFAULT
                .withFreeBasePort()
                .withRegistryNodeCount(1)
                .withStoreNodeCount(1))) {
      Path backup = directory.resolve("backup");
      cluster.runForJson("restore", backup, "--erasures", backup, "--no-gap");
      assertRecordedState(cluster);
      assertChangesApply(cluster);
    }
  }

  /** A registry node's address is part of its identity, so the cluster cannot use other ports. */
  private Path waitForRecordedPorts() {
    Path clusterDirectory = directory.resolve("cluster");
    int port =
        LocalCluster.findOptions(clusterDirectory).orElseThrow().basePort()
            + NodeRole.REGISTRY.getPortOffset();
    await("port " + port + " to be free")
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close());
    return clusterDirectory;
  }

  private void assertRecordedState(TestCluster cluster) {
    GatewayClient gateway = new GatewayClient(cluster.getProcesses().getUrl().toString());
    for (int generation : List.of(1, 2)) {
      JsonNode reply = gateway.post("/v1/vectors", readJson("request-" + generation + ".json"));
      JsonNode expected = readJson("reply-" + generation + ".json");
      assertThat(reply.required("features")).isEqualTo(expected.required("features"));
      assertThat(reply.required("vectors")).hasSize(82).isEqualTo(expected.required("vectors"));
      assertThat(reply.required("epoch").asLong())
          .isGreaterThanOrEqualTo(expected.required("epoch").asLong());
    }
    JsonNode status = cluster.runForJson("status");
    JsonNode expectedStatus = readJson("status.json");
    STORED_FIELDS.forEach(
        (kind, fields) ->
            assertThat(selectFields(status.required(kind), fields))
                .as(kind)
                .isEqualTo(selectFields(expectedStatus.required(kind), fields)));
    assertThat(status.at("/sources/1/writers/0/positions/p0").asLong()).isEqualTo(30);
    assertThat(gateway.get("/v1/views/prep/generations/4").required("state").asString())
        .isEqualTo("RETIRED");
    assertThat(cluster.runForJson("history").required("entries"))
        .containsSequence(readJson("history.json").required("entries"));
    try (GenlockClient client = cluster.connectClient()) {
      assertThat(client.getAdminClient().getView("prep", 1).hasRelease1Limits())
          .isEqualTo(release.equals("0.1.0"));
    }
  }

  /** A new generation reads every stored source row, and fingerprints must still match. */
  private void assertChangesApply(TestCluster cluster) {
    assertThat(cluster.runForJson("plan", directory.resolve("features.yaml")).findValues("created"))
        .hasSize(5)
        .noneMatch(JsonNode::asBoolean);
    cluster.runForJson("generation", "backfill", "prep@3", "--wait");
    cluster.runForJson("rollback", "eta");
    cluster.runForJson(
        "push",
        "visit_stats@1",
        "--revision=job-1",
        """
        {"shop_id": 1, "city_name": "Zürich", "event_time": "2024-02-01T00:00:00Z", "visits": 1000}""");
    assertChangesAreServed(cluster);
  }

  private void assertChangesAreServed(TestCluster cluster) {
    JsonNode vectors =
        new GatewayClient(cluster.getProcesses().getUrl().toString())
            .post(
                "/v1/views/prep/generations/3/vectors",
                Map.of("entities", readJson("request-1.json").required("entities")))
            .required("vectors");
    JsonNode expected = readJson("reply-1.json").required("vectors");
    for (int key = 0; key < expected.size(); key++) {
      assertThat(vectors.get(key).at("/statuses/0")).isEqualTo(expected.get(key).at("/statuses/0"));
      assertThat(vectors.get(key).at("/values/0").asDouble(0))
          .isEqualTo(expected.get(key).at("/values/0").asDouble(0) / 3600);
    }
    JsonNode visits = cluster.runForJson("get", "visits@1", "shop_id=1", "city_name=Zürich");
    assertThat(visits.at("/vectors/0/values/0").asLong()).isEqualTo(1000);
    assertThat(
            cluster.runForJson("status", "--deployment=eta").at("/deployments/0/active_manifest"))
        .isEqualTo(readJson("manifest-1.json").required("id"));
  }

  private static List<List<JsonNode>> selectFields(JsonNode items, List<String> fields) {
    return items.valueStream().map(item -> fields.stream().map(item::required).toList()).toList();
  }

  private JsonNode readJson(String fileName) {
    return Output.MAPPER.readTree(directory.resolve(fileName));
  }
}
