package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.genlock.cli.command.GatewayClient;
import dev.genlock.client.GenlockClient;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.Directories;
import dev.genlock.launcher.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/**
 * Opens the data directory and the backup that each release wrote, and compares the answers with
 * the ones that the release gave. See {@code src/test/releases/README.md}.
 */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
class UpgradeEndToEndTest {

  /** The fields of a status that do not depend on the time or on the memory layout. */
  private static final Map<String, List<String>> STORED_FIELDS =
      Map.of(
          "sources", List.of("name", "generation", "complete", "newest_event_time", "gaps"),
          "views", List.of("name", "generation", "state", "fingerprint", "source"),
          "deployments", List.of("name", "active_manifest", "rollback_manifest"));

  private final String version;
  private RecordedRelease release;

  UpgradeEndToEndTest(String version) {
    this.version = version;
  }

  @BeforeEach
  void extractArchive(@TempDir Path directory) throws IOException {
    release = RecordedRelease.extract(version, directory);
  }

  @Test
  void dataDirectoryOpensWithAllItsState() throws IOException {
    try (TestCluster cluster = release.createCluster()) {
      LocalCluster processes = cluster.getProcesses();
      processes.startMissingNodes();
      cluster.waitUntilReplicated();
      assertRecordedState(cluster);

      assertThat(
              cluster
                  .runForJson("status", "--source=visit_stats")
                  .at("/sources/0/writers/0/open")
                  .asBoolean())
          .isTrue();

      // No node has a snapshot in the new format yet.
      processes.killAllNodes();
      processes.startMissingNodes();
      if (hasRecordedWrites()) {
        // A follower has converted the state by itself.
        processes.killNode(cluster.findRegistryLeader());
        cluster.runWhenAvailable("status");
      }
      cluster.waitUntilReplicated();
      assertRecordedState(cluster);
      if (hasRecordedHistory()) {
        new UpgradedHistoryCheck(release, cluster).assertHistoryContinues();
      }
      assertChangesApply(cluster);
      if (hasRecordedWrites()) {
        UpgradedWritesCheck check = new UpgradedWritesCheck(release, cluster);
        assertWritesContinue(check);
        check.assertArchiveIsRestored();
      }
      if (hasRecordedHistory()) {
        new UpgradedHistoryCheck(release, cluster).assertEventsKeepTheirIdentity();
      }

      // The directories now hold files of both versions.
      processes.killAllNodes();
      processes.startMissingNodes();
      assertChangesAreServed(cluster);
      // A node that cannot read its disk moves it aside, and is rebuilt without an error.
      assertThat(Directories.listTree(release.directory()))
          .noneMatch(path -> path.getFileName().toString().startsWith("quarantine-"));
    }
  }

  /** The archive holds what it would hold if the repeated write had preceded the recorded one. */
  @Test
  @ExpectedToFail(
      value = "repeat-across-upgrade-undoes-write",
      withExceptions = AssertionError.class)
  void repeatOfAKeyedWriteKeepsALaterWrite() {
    assumeTrue(version.equals("0.2.0"), "only release 0.2.0 took keys without saving them");
    try (TestCluster cluster = release.createCluster()) {
      cluster.getProcesses().startMissingNodes();
      cluster.waitUntilReplicated();

      new UpgradedWritesCheck(release, cluster).assertRepeatKeepsTheRecordedPush();
    }
  }

  @Test
  void backupRestoresWithAllItsState() throws IOException {
    try (TestCluster cluster =
        new TestCluster(
            ClusterOptions.DEFAULT
                .withFreeBasePort()
                .withRegistryNodeCount(1)
                .withStoreNodeCount(1))) {
      Path backup = release.getFile("backup");
      cluster.runForJson("restore", backup, "--erasures", backup, "--no-gap");
      assertRecordedState(cluster);
      assertChangesApply(cluster);
      if (hasRecordedWrites()) {
        assertWritesContinue(new UpgradedWritesCheck(release, cluster));
      }
      if (hasRecordedHistory()) {
        new UpgradedHistoryCheck(release, cluster).assertEventsKeepTheirIdentity();
      }
    }
  }

  private boolean hasRecordedWrites() {
    return !version.equals("0.1.0");
  }

  private boolean hasRecordedHistory() {
    return version.compareTo("0.4.0") >= 0;
  }

  private static void assertWritesContinue(UpgradedWritesCheck check) throws IOException {
    check.assertReplaysUndoNoCorrectionOrErasure();
    check.assertCorrectedRowsCanBeReplaced();
    check.assertOnlyTheGapRefusesARollout();
    check.assertOpenLoadsCanBeRepeated();
    check.assertIngestNodesResume();
  }

  private void assertRecordedState(TestCluster cluster) {
    GatewayClient gateway = new GatewayClient(cluster.getProcesses().getUrl().toString());
    for (int generation : List.of(1, 2)) {
      JsonNode reply =
          gateway.post("/v1/vectors", release.readJson("request-" + generation + ".json"));
      JsonNode expected = release.readJson("reply-" + generation + ".json");
      assertThat(reply.required("features")).isEqualTo(expected.required("features"));
      assertThat(reply.required("vectors")).hasSize(82).isEqualTo(expected.required("vectors"));
      assertThat(reply.required("epoch").asLong())
          .isGreaterThanOrEqualTo(expected.required("epoch").asLong());
    }
    JsonNode status = cluster.runForJson("status");
    JsonNode expectedStatus = release.readJson("status.json");
    // The wording of a gap's reason differs between releases.
    Stream.of(status, expectedStatus)
        .flatMap(root -> root.required("sources").findValues("gaps").stream())
        .flatMap(JsonNode::valueStream)
        .forEach(gap -> gap.asObject().remove("reason"));
    STORED_FIELDS.forEach(
        (kind, fields) ->
            assertThat(selectFields(status.required(kind), fields))
                .as(kind)
                .isEqualTo(selectFields(expectedStatus.required(kind), fields)));
    assertThat(
            cluster
                .runForJson("status", "--source=visit_stats")
                .at("/sources/0/writers/0/positions/p0")
                .asLong())
        .isEqualTo(30);
    assertThat(gateway.get("/v1/views/prep/generations/4").required("state").asString())
        .isEqualTo("RETIRED");
    assertThat(cluster.runForJson("history", "--limit=1000").required("entries"))
        .containsSequence(release.readJson("history.json").required("entries"));
    try (GenlockClient client = cluster.connectClient()) {
      assertThat(client.getAdminClient().getView("prep", 1).hasRelease1Limits())
          .isEqualTo(version.equals("0.1.0"));
    }
    if (hasRecordedWrites()) {
      new UpgradedWritesCheck(release, cluster).assertRecordedAnswers();
    }
    if (hasRecordedHistory()) {
      new UpgradedHistoryCheck(release, cluster).assertRecordedAnswers();
    }
  }

  /** A new generation reads every stored source row, and fingerprints must still match. */
  private void assertChangesApply(TestCluster cluster) {
    assertThat(cluster.runForJson("plan", release.getFile("features.yaml")).findValues("created"))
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
                Map.of("entities", release.readJson("request-1.json").required("entities")))
            .required("vectors");
    JsonNode expected = release.readJson("reply-1.json").required("vectors");
    for (int key = 0; key < expected.size(); key++) {
      assertThat(vectors.get(key).at("/statuses/0")).isEqualTo(expected.get(key).at("/statuses/0"));
      assertThat(vectors.get(key).at("/values/0").asDouble(0))
          .isEqualTo(expected.get(key).at("/values/0").asDouble(0) / 3600);
    }
    JsonNode visits = cluster.runForJson("get", "visits@1", "shop_id=1", "city_name=Zürich");
    assertThat(visits.at("/vectors/0/values/0").asLong()).isEqualTo(1000);
    assertThat(
            cluster.runForJson("status", "--deployment=eta").at("/deployments/0/active_manifest"))
        .isEqualTo(release.readJson("manifest-1.json").required("id"));
  }

  private static List<List<JsonNode>> selectFields(JsonNode items, List<String> fields) {
    return items.valueStream().map(item -> fields.stream().map(item::required).toList()).toList();
  }
}
