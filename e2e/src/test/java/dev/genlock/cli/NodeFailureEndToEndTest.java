package dev.genlock.cli;

import static dev.genlock.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Kills real node processes, and checks every acknowledged row under two generations. */
class NodeFailureEndToEndTest {
  private static final int ROWS_PER_BATCH = 200;

  private TestCluster cluster;
  private LocalCluster processes;
  private Path secondsManifest;
  private Path minutesManifest;
  private int acknowledgedRowCount;

  @BeforeEach
  void startClusterWithTwoGenerations() throws IOException {
    cluster = new TestCluster();
    processes = cluster.getProcesses();
    secondsManifest = cluster.applyView("prep", "s");
    pushNewRows();
    minutesManifest = cluster.applyView("prep", "min");
    cluster.runForJson("promote", "eta", secondsManifest);
    cluster.runForJson("promote", "eta", minutesManifest);
    cluster.waitUntilReplicated();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void readsAndWritesContinueAfterOneNodeOfEachRoleIsKilled() throws IOException {
    for (String nodeId : List.of("store-1", cluster.findRegistryLeader())) {
      processes.killNode(nodeId);
      pushNewRows();
      assertAllRowsAreServed();
    }
    cluster.runWhenAvailable("apply", cluster.writeDefinitions("other", "s"), "--wait");

    processes.killNode("gateway-1");
    cluster.runCommand("status").assertFailure(3, "cannot connect");
    List<Long> survivorPids = getRunningPids();
    assertThat(survivorPids).hasSize(4);

    runClusterCommand("up");
    assertThat(getRunningPids()).hasSize(7).containsAll(survivorPids);
    cluster.waitUntilReplicated();
    assertAllRowsAreServed();
  }

  @Test
  void acknowledgedRowsAndRoutesSurviveKillingAllNodes() {
    pushNewRows();
    processes.killAllNodes();
    assertThat(getRunningPids()).isEmpty();

    runClusterCommand("up");
    assertAllRowsAreServed();
    pushNewRows();
    cluster.runWhenAvailable("rollback", "eta", "--idempotency-key=after-restart");

    runClusterCommand("down");
    assertThat(getRunningPids()).isEmpty();
    runClusterCommand("up");
    assertAllRowsAreServed();
    assertThat(cluster.runForJson("status").at("/deployments/0/active_manifest").asString())
        .isEqualTo(Manifest.read(secondsManifest).id());
  }

  @Test
  void nodesWithLostDirectoriesAndAnAddedNodeJoinTheCluster() throws IOException {
    for (String nodeId : List.of("store-2", "registry-2")) {
      processes.killNode(nodeId);
      Path directory = processes.getNode(nodeId).getDataDirectory();
      Files.move(directory, directory.resolveSibling(nodeId + ".lost"));
    }
    pushNewRows();

    runClusterCommand("up", "--store-nodes=4");
    cluster.waitUntilReplicated();
    assertThat(cluster.runForJson("status").at("/cluster/store_nodes")).hasSize(4);

    processes.killNode("store-1");
    processes.killNode("registry-1");
    pushNewRows();
    assertAllRowsAreServed();
  }

  @Test
  void newGatewayReadsAndWritesWithoutTheRegistry() {
    assertAllRowsAreServed();
    processes.getNodes(NodeRole.REGISTRY).forEach(node -> processes.killNode(node.getId()));
    await()
        .atMost(Duration.ofMinutes(1))
        .during(Duration.ofNanos(LeaseTimes.FENCE_NANOS))
        .untilAsserted(this::assertAllRowsAreServed);

    processes.killNode("gateway-1");
    processes.startNode("gateway-1");
    // The command has an idempotency key, which needs the registry unless rows have this field.
    pushNewRows(", \"_created_time\": \"%s\"".formatted(Instant.now()));
    assertAllRowsAreServed();

    processes.killNode("store-1");
    await()
        .atMost(Duration.ofMinutes(1))
        .during(Duration.ofNanos(LeaseTimes.FENCE_NANOS))
        .untilAsserted(this::assertAllRowsAreServed);
  }

  private void pushNewRows() {
    pushNewRows("");
  }

  /** Writes new keys, each with 60 times its key as the value in seconds. */
  private void pushNewRows(String extraFields) {
    Instant now = Instant.now();
    String rows =
        IntStream.range(acknowledgedRowCount, acknowledgedRowCount + ROWS_PER_BATCH)
            .mapToObj(
                key -> TestCluster.formatRow(key, now, 60 * key).replace("}", extraFields + "}"))
            .collect(Collectors.joining("\n"));
    cluster.runWhenAvailable("push", "prep_stats@1", rows);
    acknowledgedRowCount += ROWS_PER_BATCH;
  }

  private void assertAllRowsAreServed() {
    assertValues(secondsManifest, 60);
    assertValues(minutesManifest, 1);
  }

  private void assertValues(Path manifest, double valuePerKey) {
    List<Object> arguments = new ArrayList<>(List.of("get", "--json", "eta", manifest));
    IntStream.range(0, acknowledgedRowCount).forEach(key -> arguments.add("restaurant_id=" + key));
    JsonNode vectors = cluster.runWhenAvailable(arguments.toArray()).parseJson().path("vectors");
    assertThat(vectors.valueStream().map(vector -> vector.at("/values/0").toString()))
        .containsExactlyElementsOf(
            IntStream.range(0, acknowledgedRowCount)
                .mapToObj(key -> Double.toString(key * valuePerKey))
                .toList());
  }

  private List<Long> getRunningPids() {
    return runClusterCommand("status")
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("running").asBoolean())
        .map(node -> node.path("pid").asLong())
        .toList();
  }

  private JsonNode runClusterCommand(String... arguments) {
    List<Object> command = new ArrayList<>(List.of("cluster"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--json", "--data-dir", processes.getDirectory()));
    return runCommand(command.toArray()).assertSuccess().parseJson();
  }
}
