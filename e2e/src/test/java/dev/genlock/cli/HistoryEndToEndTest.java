package dev.genlock.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.Tables;
import dev.genlock.history.log.StoredRead;
import dev.genlock.history.node.HistoryNode;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.location.DataLocation;
import dev.genlock.location.LocalLocation;
import dev.genlock.protocol.admin.AdminRequest;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Compares what a history node records with what real nodes served, across changes and faults. */
class HistoryEndToEndTest {
  /** A longer run sets these. Each round adds a random change and a fault. */
  private static final long SEED = Long.getLong("genlock.history.seed", 1);

  private static final int ROUND_COUNT = Integer.getInteger("genlock.history.rounds", 0);

  static final Set<String> ALERTS = Set.of("GenlockSkew", "GenlockDrift");

  private static final String REQUEST_ID = "order 7/../é";

  @TempDir Path directory;

  @Test
  void trainingSetsAndLogsEqualServingOrReportTheGap() throws Exception {
    String location = getLocation();
    try (TestCluster cluster = startCluster(location);
        HistoryScenario scenario = new HistoryScenario(cluster, SEED)) {
      changeRows(scenario);
      scenario.replaceRows();
      changeRows(scenario);
      scenario.reshardKeyspaces(5);
      scenario.rollBackRows();
      changeRows(scenario);
      scenario.killStore(2);
      changeRows(scenario);
      runRandomRounds(cluster, scenario);
      scenario.checkTrainingSet(location);
      checkLoggedRequest(cluster, scenario);
      JsonNode skew = cluster.runForJson("skew", "eta", "--since=1d");
      assertThat(skew.path("mismatch_count").asInt()).isZero();
      assertThat(skew.path("checked_vector_count").asInt())
          .as("%s", skew)
          .isGreaterThan(ROUND_COUNT > 0 ? 0 : 10 * skew.path("unchecked_vector_count").asInt());
      assertThat(readAllBlocks(location)).contains(HistoryScenario.ERASED_KEY);

      eraseWhileHistoryIsDown(scenario, location);
      changeRows(scenario);
      assertThat(readAllBlocks(location))
          .contains("key-1")
          .doesNotContain(HistoryScenario.ERASED_KEY);
      assertThat(scenario.checkTrainingSet(location)).as("values in the gap").isPositive();
      CommandResult altered = cluster.runCommand("skew", "eta", "--since=1d", "--json");
      assertThat(altered.exitCode()).isEqualTo(ExitCodes.REFUSED);
      assertThat(altered.parseJson().path("mismatches").findValuesAsString("request_id"))
          .containsExactly(REQUEST_ID);
      assertThat(getLoggedVectors(cluster)).hasSize(HistoryScenario.KEY_COUNT - 1);
      checkAlerts(cluster);
    }
  }

  @Test
  void eachStepEqualsServingOrReportsTheGapAlsoWhileTheNodeIsStopped() throws Exception {
    String location = getLocation() + "-steps";
    try (TestCluster cluster = startCluster(location);
        HistoryScenario scenario = new HistoryScenario(cluster, SEED)) {
      scenario.resumeSegmentsWithoutRemovals();
      int[] shardCount = {4};
      List<HistoryScenario.ThrowingRunnable> steps =
          List.of(
              scenario::pushRows,
              scenario::correctRows,
              scenario::changeEvents,
              () -> {
                scenario.pushExpiringRow();
                scenario.expireRow();
              },
              scenario::replaceRows,
              scenario::rollBackRows,
              () -> scenario.reshardKeyspaces(++shardCount[0]),
              () -> scenario.killStore(1));
      for (HistoryScenario.ThrowingRunnable step : steps) {
        step.run();
        scenario.stopHistoryNode();
        step.run();
        scenario.startHistoryNode();
      }
      scenario.pushRows();
      scenario.checkTrainingSet(location);

      scenario.eraseKey();
      waitUntilPurged(scenario);
      scenario.checkTrainingSet(location);
      assertThat(readAllBlocks(location)).doesNotContain(HistoryScenario.ERASED_KEY);

      scenario.readAndClose(REQUEST_ID);
      assertThat(getLoggedVectors(cluster)).hasSize(2000);
      checkRefusedNode(scenario, location);
    }
  }

  /** A node that names the directory by another path must not fence the running one. */
  private void checkRefusedNode(HistoryScenario scenario, String location) throws IOException {
    if (!(DataLocation.parse(location) instanceof LocalLocation(Path path))) {
      return;
    }
    HistoryDirectory history = new HistoryDirectory(DataLocation.of(path));
    String writerId = history.readNewestIndex().writerId();
    DataLocation link = DataLocation.of(Files.createSymbolicLink(directory.resolve("link"), path));

    assertThatThrownBy(
            () ->
                HistoryNode.start(
                    scenario.client,
                    link,
                    URI.create("http://127.0.0.1:1"),
                    new SimpleMeterRegistry()))
        .hasMessageContaining("the cluster's history is in " + location);
    assertThat(history.readNewestIndex().writerId()).isEqualTo(writerId);
  }

  private String getLocation() {
    return System.getProperty("genlock.history.location", directory.resolve("history").toString());
  }

  private static TestCluster startCluster(String location) {
    return new TestCluster(
        ClusterOptions.DEFAULT
            .withFreeBasePort()
            .withRegistryNodeCount(1)
            .withStoreNodeCount(HistoryScenario.CACHE_MODE.equals("delayed") ? 6 : 3)
            .withHistoryLocation(location));
  }

  private void checkLoggedRequest(TestCluster cluster, HistoryScenario scenario)
      throws IOException {
    List<List<String>> served = scenario.readState(REQUEST_ID);
    JsonNode vectors = getLoggedVectors(cluster);
    for (int key = 0; key < served.size(); key++) {
      JsonNode vector = vectors.get(key);
      assertThat(vector.at("/keys/customer_id").asString())
          .isEqualTo(HistoryScenario.getKeys(key).get("customer_id"));
      assertThat(
              IntStream.range(0, served.get(key).size())
                  .mapToObj(
                      index ->
                          vector
                              .path(
                                  vector.path("values").get(index).isNull() ? "statuses" : "values")
                              .get(index)
                              .asString()))
          .isEqualTo(served.get(key));
    }
    cluster
        .runCommand("log", "get", "eta", "--request-id=other")
        .assertFailure(ExitCodes.REFUSED, "no record");

    Path labels = Files.writeString(directory.resolve("labels.csv"), "request_id\n" + REQUEST_ID);
    Path output = directory.resolve("train.csv");
    Object[] command = {"training-set", "--from-log=eta", "--entities", labels, "-o", output};
    cluster.runCommand(command).assertFailure(ExitCodes.REFUSED, "several vectors", "customer_id");
    Files.writeString(
        labels, "request_id,customer_id,label\n" + REQUEST_ID + ",key-2,a\nother,key-2,b\n");
    cluster.runCommand(command).assertSuccess();
    List<String> rows = Files.readAllLines(output);
    assertThat(List.of(rows.get(1).split(",", -1)).subList(3, 8))
        .isEqualTo(served.get(2).stream().map(value -> value.replaceAll("[A-Z_]", "")).toList());
    assertThat(rows.get(2)).isEqualTo("other,key-2,b,,,,," + ",INCOMPLETE".repeat(5));
  }

  /** The altered record causes skew, and the ever growing ticks drift. */
  private static void checkAlerts(TestCluster cluster) throws IOException {
    TestPrograms.assumeInstalled("prometheus");
    String rules =
        Files.readString(Path.of("../deploy/prometheus/alerts.yaml"))
            .replaceAll("(?m)^ +for: .*\n", "");
    String otherRules = "(?m)^ +- alert: (?!" + String.join("|", ALERTS) + ").*\n( {8}.*\n)*";
    try (TestPrometheus prometheus =
        new TestPrometheus(cluster.getProcesses(), rules.replaceAll(otherRules, ""))) {
      prometheus.waitForAlerts(ALERTS);
    }
  }

  private static JsonNode getLoggedVectors(TestCluster cluster) {
    return cluster
        .runForJson("log", "get", "eta", "--request-id", REQUEST_ID)
        .at("/reads/0/vectors");
  }

  /** Changes the last byte of one aggregate that {@link #REQUEST_ID} received. */
  private static void alterLoggedValue(String location) throws IOException {
    HistoryDirectory history = new HistoryDirectory(DataLocation.parse(location));
    HistoryDirectory.Version version = Objects.requireNonNull(history.findNewestVersion());
    HistoryIndex index = version.index();
    String table = Tables.getLogTable("eta");
    List<Block> blocks = new ArrayList<>();
    history.readBlocks(
        index,
        table,
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        block -> {
          StoredRead stored = StoredRead.fromBlock(block);
          if (REQUEST_ID.equals(stored.read().requestId())) {
            byte[] row = stored.read().vectors().get(2).rows().get(3).bytes();
            row[row.length - 1] ^= 1;
          }
          blocks.add(stored.toBlock());
        });
    index.tables().put(table, List.of(history.writeBlocks(history.reserveFile(table), blocks)));
    assertThat(history.createIndex(version.number() + 1, index)).isTrue();
  }

  private static void changeRows(HistoryScenario scenario) throws Exception {
    scenario.pushRows();
    scenario.pushExpiringRow();
    scenario.correctRows();
    scenario.changeEvents();
    scenario.pushRows();
  }

  private static void runRandomRounds(TestCluster cluster, HistoryScenario scenario)
      throws Exception {
    Random random = new Random(SEED);
    for (int round = 0; round < ROUND_COUNT; round++) {
      cluster.waitUntilReplicated();
      // The node is down during the round's change.
      if (random.nextBoolean()) {
        scenario.stopHistoryNode();
      }
      changeRows(scenario);
      switch (random.nextInt(4)) {
        case 0 -> scenario.reshardKeyspaces(2 + round % 7);
        case 1 -> scenario.killStore(1 + random.nextInt(3));
        case 2 -> scenario.replaceRows();
        default -> {
          scenario.replaceRows();
          scenario.pushRows();
          scenario.rollBackRows();
        }
      }
      changeRows(scenario);
      scenario.startHistoryNode();
    }
  }

  /** The reshard removes the logs that the history node has not read. */
  private static void eraseWhileHistoryIsDown(HistoryScenario scenario, String location)
      throws Exception {
    scenario.stopHistoryNode();
    alterLoggedValue(location);
    changeRows(scenario);
    scenario.reshardKeyspaces(11);
    scenario.eraseKey();
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> scenario.client.callAdmin(new AdminRequest.GetErasures()).erasures().getFirst(),
            erasure -> erasure.pendingNodeIds().equals(List.of("history")));
    scenario.startHistoryNode();
    waitUntilPurged(scenario);
  }

  private static void waitUntilPurged(HistoryScenario scenario) {
    scenario
        .client
        .getErasureClient()
        .waitUntilPurged(
            scenario.client.callAdmin(new AdminRequest.GetErasures()).erasures().getFirst());
  }

  private static String readAllBlocks(String location) throws IOException {
    StringBuilder text = new StringBuilder();
    for (DataLocation file : new HistoryDirectory(DataLocation.parse(location)).listTableFiles()) {
      if (!file.getName().startsWith(".")) {
        Block.decodeAll(
            file.readBytes(), block -> text.append(new String(block.bytes(), ISO_8859_1)));
      }
    }
    return text.toString();
  }
}
