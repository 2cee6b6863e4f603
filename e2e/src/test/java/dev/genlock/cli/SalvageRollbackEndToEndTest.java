package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Store nodes 1 and 4 share a zone, so each shard has a replica on only one of them. */
class SalvageRollbackEndToEndTest {
  private static final int KEY_COUNT = 200;
  private static final ClusterOptions OPTIONS = ClusterOptions.DEFAULT.withRegistryNodeCount(1);

  @TempDir Path directory;

  @Test
  void replicaThatMissedARollbackSuppliesItsArchivedRows() throws IOException {
    try (TestCluster cluster = new TestCluster(OPTIONS.withFreeBasePort().withStoreNodeCount(4))) {
      LocalCluster processes = cluster.getProcesses();
      cluster.applyView("prep", "s");
      loadSnapshot(cluster, 1);
      loadSnapshot(cluster, 2);
      cluster.waitUntilReplicated();
      processes.killNode("store-4");
      cluster.runCommand("source", "rollback", "prep_stats@1").assertSuccess();
      processes.killAllNodes();
      for (String nodeId : List.of("registry-1", "store-1", "store-4")) {
        Files.move(processes.getNode(nodeId).getDataDirectory(), directory.resolve(nodeId));
      }
    }
    Path salvaged = directory.resolve("salvaged");
    CommandResult.runCommand(
            "salvage",
            "--registry-dir=" + directory.resolve("registry-1"),
            "--accept-data-loss",
            "--output=" + salvaged,
            directory.resolve("store-1"),
            directory.resolve("store-4"))
        .assertSuccess();

    try (TestCluster cluster = new TestCluster(OPTIONS.withFreeBasePort().withStoreNodeCount(1));
        GenlockClient client = cluster.connectClient()) {
      cluster.runCommand("restore", salvaged, "--erasures", salvaged).assertSuccess();
      FeatureReader reader = client.openViewReader("prep", 1);

      assertThat(
              LongStream.range(0, KEY_COUNT)
                  .mapToObj(key -> reader.getVector(Map.of("restaurant_id", key)))
                  .map(vector -> vector.isPresent(0) ? vector.getDouble(0) : Double.NaN))
          .containsOnly(1.0);
    }
  }

  private void loadSnapshot(TestCluster cluster, double value) throws IOException {
    Instant asOf = Instant.ofEpochMilli(System.currentTimeMillis());
    Path file =
        Files.write(
            directory.resolve("snapshot.jsonl"),
            LongStream.range(0, KEY_COUNT)
                .mapToObj(key -> TestCluster.formatRow(key, asOf, value))
                .toList());
    cluster
        .runCommand("load", "prep_stats@1", file, "--mode=replace", "--as-of=" + asOf)
        .assertSuccess();
  }
}
