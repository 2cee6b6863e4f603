package dev.genlock.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.location.DataLocation;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares what a history node records with what real nodes served, across changes and faults. */
class HistoryEndToEndTest {
  /** A longer run sets these. Each round adds a random change and a fault. */
  private static final long SEED = Long.getLong("genlock.history.seed", 1);

  private static final int ROUND_COUNT = Integer.getInteger("genlock.history.rounds", 0);

  @TempDir Path directory;

  @Test
  void trainingSetsEqualServingOrReportTheGap() throws Exception {
    String location =
        System.getProperty("genlock.history.location", directory.resolve("history").toString());
    ClusterOptions options =
        ClusterOptions.DEFAULT
            .withFreeBasePort()
            .withRegistryNodeCount(1)
            .withHistoryLocation(location);
    try (TestCluster cluster = new TestCluster(options);
        HistoryScenario scenario = new HistoryScenario(cluster, SEED)) {
      changeRows(scenario);
      scenario.replaceRows();
      changeRows(scenario);
      scenario.reshardKeyspaces(5);
      scenario.rollBackRows();
      changeRows(scenario);
      killStore(cluster, scenario, 2);
      changeRows(scenario);
      runRandomRounds(cluster, scenario);
      scenario.checkTrainingSet(location);
      assertThat(readAllBlocks(location)).contains(HistoryScenario.ERASED_KEY);

      eraseWhileHistoryIsDown(cluster, scenario);
      changeRows(scenario);
      assertThat(readAllBlocks(location))
          .contains("key-1")
          .doesNotContain(HistoryScenario.ERASED_KEY);
      assertThat(scenario.checkTrainingSet(location)).as("values in the gap").isPositive();
    }
  }

  private static void changeRows(HistoryScenario scenario) throws Exception {
    scenario.pushRows();
    scenario.pushExpiringRow();
    scenario.correctRows();
    scenario.changeEvents();
    scenario.pushRows();
  }

  private static void killStore(TestCluster cluster, HistoryScenario scenario, int number)
      throws Exception {
    scenario.runStep(
        "kill a store",
        () -> {
          cluster.getProcesses().killNode("store-" + number);
          cluster.getProcesses().launchNode("store-" + number);
        });
  }

  private static void runRandomRounds(TestCluster cluster, HistoryScenario scenario)
      throws Exception {
    Random random = new Random(SEED);
    for (int round = 0; round < ROUND_COUNT; round++) {
      cluster.waitUntilReplicated();
      // The node is down during the round's change.
      scenario.allowsGaps = random.nextBoolean();
      if (scenario.allowsGaps) {
        cluster.getProcesses().killNode("history-1");
      }
      changeRows(scenario);
      switch (random.nextInt(4)) {
        case 0 -> scenario.reshardKeyspaces(2 + round % 7);
        case 1 -> killStore(cluster, scenario, 1 + random.nextInt(3));
        case 2 -> scenario.replaceRows();
        default -> {
          scenario.replaceRows();
          scenario.pushRows();
          scenario.rollBackRows();
        }
      }
      changeRows(scenario);
      cluster.getProcesses().startNode("history-1");
      scenario.allowsGaps = false;
      scenario.waitForHistory();
    }
  }

  /** The store nodes purge their logs, so the history node must scan the tables again. */
  private static void eraseWhileHistoryIsDown(TestCluster cluster, HistoryScenario scenario)
      throws Exception {
    scenario.waitForHistory();
    scenario.allowsGaps = true;
    cluster.getProcesses().killNode("history-1");
    changeRows(scenario);
    scenario.eraseKey();
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> scenario.client.callAdmin(new AdminRequest.GetErasures()).erasures().getFirst(),
            erasure -> erasure.pendingNodeIds().equals(List.of("history")));
    cluster.getProcesses().startNode("history-1");
    scenario
        .client
        .getErasureClient()
        .waitUntilPurged(
            scenario.client.callAdmin(new AdminRequest.GetErasures()).erasures().getFirst());
    scenario.allowsGaps = false;
    scenario.waitForHistory();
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
