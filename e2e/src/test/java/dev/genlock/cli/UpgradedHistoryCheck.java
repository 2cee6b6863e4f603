package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.awaitility.Awaitility.await;

import dev.genlock.cli.command.GatewayClient;
import dev.genlock.launcher.cluster.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Checks the events, the request view, the watch, the history and the feature log that the archives
 * hold from release 0.4.0 on. {@code scripts/create-upgrade-fixture.sh} shows how each was written.
 */
record UpgradedHistoryCheck(RecordedRelease release, TestCluster cluster) {
  void assertRecordedAnswers() {
    JsonNode vectors = readVectors();
    JsonNode expected = release.readJson("reply-checkout.json").required("vectors");
    // The event time of an aggregate or a request feature depends on the time of the read.
    for (String field : List.of("values", "statuses")) {
      assertThat(vectors.findValues(field)).hasSize(82).isEqualTo(expected.findValues(field));
    }
    JsonNode deployment =
        cluster.runForJson("status", "--deployment=checkout").at("/deployments/0");
    JsonNode recorded =
        release
            .readJson("status.json")
            .required("deployments")
            .valueStream()
            .filter(candidate -> candidate.path("name").asString().equals("checkout"))
            .findAny()
            .orElseThrow();
    for (String field :
        List.of("/active_model", "/rollback_model", "/log_sample", "/watch/epoch")) {
      assertThat(deployment.requiredAt(field)).as(field).isEqualTo(recorded.requiredAt(field));
    }
  }

  /** Shop 1 has 215 events. Event 2 is repeated, 10 is retracted and 500 is new. */
  void assertEventsKeepTheirIdentity() {
    cluster.runForJson(
        "push",
        "orders@1",
        formatEvent(2, "\"amount\": 0.5"),
        formatEvent(10, "\"_delete\": true"),
        formatEvent(500, "\"amount\": 100"));

    JsonNode values = readVectors().at("/1/values");
    assertThat(values.get(0).asLong()).isEqualTo(215);
    assertThat(values.get(1).asDouble()).isEqualTo(12_389.75 - 2.5 + 100);
  }

  /** A new history node extends the recorded history, and changes none of its answers. */
  void assertHistoryContinues() throws IOException {
    assertRecordedTrainingSets();
    // The archive was extracted to another path than the one that the registry has recorded.
    cluster.runWhenAvailable("node", "remove", "history");
    Path log = release.getFile("history.log");
    Process node = startHistoryNode(log);
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(
              () -> {
                // The cluster's clock and the history's end may both trail this process's clock.
                Instant time = Instant.now().minusSeconds(10);
                Files.writeString(
                    release.getFile("present.csv"),
                    "shop_id,city_name,event_time\n1,city 1," + time);
                assertThat(trainFromHistory("present.csv"))
                    .as(() -> contentOf(log.toFile()))
                    .contains(",215,12389.75,")
                    .doesNotContain("INCOMPLETE");
              });
    } finally {
      node.destroyForcibly().onExit().join();
    }
    assertRecordedTrainingSets();
  }

  private Process startHistoryNode(Path log) throws IOException {
    int port = cluster.getProcesses().getUrl().getPort() + NodeRole.HISTORY.getPortOffset();
    return ServerProcess.startProcess(
        ServerProcess.createCommand(
            cluster.getProcesses(),
            512,
            "--role=history",
            "--port=" + port,
            "--output=" + release.getFile("history")),
        log);
  }

  private void assertRecordedTrainingSets() {
    assertThat(trainFromHistory("labels.csv")).isEqualTo(readText("trained.csv"));
    assertThat(createTrainingSet("requests.csv", "--from-log=checkout"))
        .isEqualTo(readText("logged.csv"));
  }

  private String trainFromHistory(String labelFile) {
    return createTrainingSet(labelFile, "--manifest=" + release.getFile("manifest-training.json"));
  }

  private String createTrainingSet(String labelFile, String option) {
    cluster.runForJson(
        "training-set",
        option,
        "--history=" + release.getFile("history"),
        "--entities=" + release.getFile(labelFile),
        "--output=" + release.getFile("result.csv"));
    return readText("result.csv");
  }

  private String readText(String fileName) {
    return contentOf(release.getFile(fileName).toFile());
  }

  private JsonNode readVectors() {
    JsonNode request = release.readJson("request-checkout.json");
    // The log keeps its one recorded read under this id.
    request.asObject().remove("request_id");
    return new GatewayClient(cluster.getProcesses().getUrl().toString())
        .post("/v1/vectors", request)
        .required("vectors");
  }

  private static String formatEvent(int id, String fields) {
    return "{\"order_id\": %d, \"shop_id\": 1, \"city_name\": \"city %d\", \"event_time\": \"%s\", %s}"
        .formatted(id, id % 3, Instant.ofEpochSecond(1_700_000_000L + id * 3600L), fields);
  }
}
