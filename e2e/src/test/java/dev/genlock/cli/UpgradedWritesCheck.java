package dev.genlock.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.awaitility.Awaitility.await;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.GatewayClient;
import dev.genlock.testing.FreePorts;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Checks the loads, corrections, erasures, gaps and Kafka checkpoints that the archives hold from
 * release 0.2.0 on. {@code scripts/create-upgrade-fixture.sh} shows how each was written.
 */
record UpgradedWritesCheck(RecordedRelease release, TestCluster cluster) {
  private static final List<String> VIEWS =
      List.of("price@1", "score@1", "score@2", "click@1", "delete@1", "compact@1", "stock@1");
  private static final List<String> TOPICS = List.of("delete", "compact");
  private static final String NOT_FOUND = "NOT_FOUND";

  void assertRecordedAnswers() {
    for (String view : VIEWS) {
      assertThat(readVectors(view))
          .as(view)
          .containsExactlyElementsOf(
              release.readJson("reply-" + view + ".json").required("vectors"));
    }
    assertThat(cluster.runForJson("erasures", "list").required("erasures")).hasSize(2);
  }

  void assertReplaysUndoNoCorrectionOrErasure() {
    for (String file : List.of("replaced-21.jsonl", "replaced-31.jsonl")) {
      cluster.runForJson("push", "price_stats@1", release.getFile(file));
    }
    cluster.runForJson(
        "push", "price_stats@1", formatRow(50, "2024-01-01", 9), formatRow(51, "2024-01-01", 9));

    assertThat(readVectors("price@1"))
        .containsExactlyElementsOf(release.readJson("reply-price@1.json").required("vectors"));
  }

  /** The recorded push gave key 11 the amount 3 at the same event time. */
  void assertRepeatKeepsTheRecordedPush() {
    cluster.runForJson(
        "push", "price_stats@1", "--idempotency-key=earlier", formatRow(11, "2023-06-01", 9));

    assertThat(readAmounts("price@1", 11)).containsExactly("3");
  }

  void assertCorrectedRowsCanBeReplaced() {
    cluster.runForJson("push", "price_stats@1", formatRow(21, "2023-08-01", 6));
    cluster.runForJson(
        "push",
        "price_stats@1",
        "--overwrite",
        formatRow(32, "2023-03-01", 7),
        formatRow(34, "2023-03-01", 8));

    assertThat(readAmounts("price@1", 21, 32, 34)).containsExactly("6", "7", "8");
  }

  /** A backup holds no archive. */
  void assertArchiveIsRestored() {
    assertThat(cluster.runForJson("source", "versions", "price_stats@1").findValues("as_of"))
        .isEqualTo(release.readJson("versions.json").findValues("as_of"));

    cluster.runForJson("source", "rollback", "price_stats@1");

    // Only the archive has key 60. Later writes, corrections and erasures stay in effect.
    assertThat(readAmounts("price@1", 1, 60, 11, 22, 23, 24, 50, 51))
        .containsExactly("1", "1", "3", "4", NOT_FOUND, "4", NOT_FOUND, NOT_FOUND);
  }

  void assertOnlyTheGapRefusesARollout() {
    cluster.runForJson("rollback", "ranking");
    cluster
        .runCommand("promote", "clicks", release.getFile("manifest-click.json"))
        .assertFailure(ExitCodes.REFUSED, "GENERATION_NOT_MAINTAINED", "click_stats@1");
  }

  void assertOpenLoadsCanBeRepeated() throws IOException {
    assertThat(cluster.runCommand("get", "draft@1", "shop_id=1").exitCode()).isNotZero();
    Path rows = Files.writeString(release.getFile("repeated.jsonl"), formatRow(1, "2023-02-01", 3));

    cluster.runForJson("load", "draft_stats@1", rows, "--as-of=2023-02-02T00:00:00Z");
    cluster.runForJson(
        "load",
        "stock_stats@1",
        rows,
        "--mode=replace",
        "--as-of=2023-02-02T00:00:00Z",
        "--max-delete-fraction=1");

    assertThat(readAmounts("draft@1", 1, 15)).containsExactly("3", "2");
    assertThat(readAmounts("stock@1", 1, 15)).containsExactly("3", NOT_FOUND);
  }

  void assertIngestNodesResume() throws IOException {
    List<Process> nodes = new ArrayList<>();
    Map<String, Integer> metricsPorts = new HashMap<>();
    try (TestBroker broker = new TestBroker(release.directory())) {
      try {
        for (String topic : TOPICS) {
          metricsPorts.put(topic, FreePorts.findPort());
          nodes.add(startIngestNode(topic, broker, metricsPorts.get(topic)));
        }
        for (String topic : TOPICS) {
          // Keys 1, 2 and 21 follow the checkpoint. A replay would undo the push of key 11,
          // except from release 0.4.0 on, where that push has lost its tie with the record.
          String tieWinner = release.version().compareTo("0.4.0") < 0 ? "5" : "1";
          await()
              .atMost(Duration.ofMinutes(1))
              .untilAsserted(
                  () ->
                      assertThat(readAmounts(topic + "@1", 1, 2, 21, 3, 11, 20))
                          .as(() -> readIngestLog(topic))
                          .containsExactly("3", "3", "3", "2", tieWinner, NOT_FOUND));
          await()
              .atMost(Duration.ofMinutes(1))
              .untilAsserted(
                  () ->
                      assertThat(readMetrics(metricsPorts.get(topic)))
                          .containsPattern("genlock_ingest_rows_total\\{.*} 3\\.0"));
          String manifest =
              cluster.runForJson("manifest", "create", topic + "@1:*").required("id").asString();
          cluster.runForJson("promote", topic, manifest);
        }
      } finally {
        nodes.forEach(node -> node.destroyForcibly().onExit().join());
      }
    }
  }

  private static String readMetrics(int port) throws IOException {
    try (InputStream body =
        URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  private Process startIngestNode(String topic, TestBroker broker, int metricsPort)
      throws IOException {
    List<String> command = KafkaFixture.createIngestCommand(cluster.getProcesses(), topic);
    command.addAll(
        List.of("--kafka-servers=" + broker.getAddress(), "--metrics-port=" + metricsPort));
    return ServerProcess.startProcess(command, release.getFile(topic + ".log"));
  }

  private String readIngestLog(String topic) {
    return contentOf(release.getFile(topic + ".log").toFile());
  }

  private static String formatRow(int key, String date, int amount) {
    return "{\"shop_id\": %d, \"event_time\": \"%sT00:00:00Z\", \"amount\": %d}"
        .formatted(key, date, amount);
  }

  /** Returns the amount of each key, or its status if it has none. */
  private List<String> readAmounts(String view, int... keys) {
    return IntStream.of(keys)
        .mapToObj(readVectors(view)::get)
        .map(
            vector ->
                vector.at(vector.at("/values/0").isNull() ? "/statuses/0" : "/values/0").asString())
        .toList();
  }

  /** Returns the vectors of the keys 0 to 81. */
  private JsonNode readVectors(String view) {
    return new GatewayClient(cluster.getProcesses().getUrl().toString())
        .post(
            "/v1/views/" + view.replace("@", "/generations/") + "/vectors",
            Map.of(
                "entities",
                IntStream.range(0, 82).mapToObj(key -> Map.of("shop_id", key)).toList()))
        .required("vectors");
  }
}
