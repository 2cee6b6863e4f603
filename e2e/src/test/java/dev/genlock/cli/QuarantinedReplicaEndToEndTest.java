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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Salvages the writes that a forced recovery has lost from a voter that was only down. */
class QuarantinedReplicaEndToEndTest {
  private static final ClusterOptions OPTIONS = ClusterOptions.DEFAULT.withRegistryNodeCount(1);
  private static final int KEY_COUNT = 20_000;
  private static final int SHARD_COUNT = 6;

  @TempDir Path directory;

  @Test
  void salvageReadsTheLostWrites() throws IOException {
    Path backup = directory.resolve("backup");
    Path store = directory.resolve("store-1");
    try (TestCluster cluster = new TestCluster(OPTIONS.withFreeBasePort().withStoreNodeCount(3))) {
      LocalCluster processes = cluster.getProcesses();
      cluster.applyView("prep", "s");
      cluster.waitUntilReplicated();
      processes.killNode("store-3");
      loadRows(cluster, KEY_COUNT, 1, true);
      loadRows(cluster, 1, 2, false);
      processes.killNode("store-1");
      processes.killNode("store-2");
      processes.launchNode("store-3");
      for (int shardId = 1; shardId <= SHARD_COUNT; shardId++) {
        cluster.runWhenAvailable("shard", "recover", shardId, "--accept-data-loss").assertSuccess();
      }
      processes.launchNode("store-1");
      processes.launchNode("store-2");
      cluster.waitUntilReplicated();
      cluster.runCommand("backup", "--output", backup).assertSuccess();
      processes.killAllNodes();
      Files.move(processes.getNode("store-1").getDataDirectory(), store);
    }
    Path salvaged = directory.resolve("salvaged");
    List<Object> command =
        new ArrayList<>(
            List.of("salvage", "--backup", backup, "--accept-data-loss", "--output", salvaged));
    try (Stream<Path> paths = Files.list(store)) {
      paths.filter(path -> path.toString().contains("quarantine-shard-")).forEach(command::add);
    }

    assertThat(
            CommandResult.runCommand(Stream.concat(command.stream(), Stream.of(store)).toArray())
                .stderr())
        .contains("without those of the store nodes");
    CommandResult.runCommand(command.toArray()).assertSuccess();

    try (TestCluster cluster = new TestCluster(OPTIONS.withFreeBasePort().withStoreNodeCount(1));
        GenlockClient client = cluster.connectClient()) {
      cluster.runCommand("restore", salvaged, "--erasures", salvaged).assertSuccess();
      FeatureReader reader = client.openViewReader("prep", 1);
      for (long key = 0; key < KEY_COUNT; key += 100) {
        assertThat(reader.getVector(Map.of("restaurant_id", key)).getDouble(0))
            .isEqualTo(key == 0 ? 2 : 1);
      }
    }
  }

  private void loadRows(TestCluster cluster, int keyCount, double value, boolean replaces)
      throws IOException {
    Instant time = Instant.ofEpochMilli(System.currentTimeMillis());
    Path file =
        Files.write(
            directory.resolve("rows.jsonl"),
            LongStream.range(0, keyCount)
                .mapToObj(key -> TestCluster.formatRow(key, time, value))
                .toList());
    (replaces
            ? cluster.runWhenAvailable(
                "load", "prep_stats@1", file, "--mode=replace", "--as-of=" + time)
            : cluster.runWhenAvailable("load", "prep_stats@1", file, "--mode=merge"))
        .assertSuccess();
  }
}
