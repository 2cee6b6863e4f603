package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.GenlockClient;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts a registry of one node from a copy that lacks a source. */
class OldRegistryCopyEndToEndTest {
  @TempDir Path directory;

  @Test
  void storeRefusesTheCopyAndKeepsItsRows() throws IOException {
    try (TestCluster cluster =
        new TestCluster(
            ClusterOptions.DEFAULT
                .withFreeBasePort()
                .withRegistryNodeCount(1)
                .withStoreNodeCount(1))) {
      LocalCluster processes = cluster.getProcesses();
      Path registry = processes.getNode("registry-1").getDataDirectory();
      LocalNode store = processes.getNode("store-1");
      processes.killNode("registry-1");
      copyTree(registry, directory.resolve("old"));
      processes.startNode("registry-1");
      cluster.runWhenAvailable("status");
      cluster.applyView("prep", "s");
      try (GenlockClient client = cluster.connectClient()) {
        client
            .openWriter("prep_stats", 1, null)
            .write(
                List.of(
                    Map.of(
                        "restaurant_id", 1, "event_time", Instant.now(), "prep_seconds", 4321.0)));
      }
      processes.killAllNodes();
      Path current = Files.move(registry, registry.resolveSibling("current"));
      copyTree(directory.resolve("old"), registry);
      processes.startNode("registry-1");

      // Each registration raises the copy's epoch, which soon passes the one that the store has
      // seen.
      for (int attempt = 0; attempt < 3; attempt++) {
        processes.launchNode("store-1");
        await().atMost(Duration.ofSeconds(30)).until(() -> store.findProcess().isEmpty());
      }

      assertThat(store.getLogFile()).content().contains("older copy", "genlock salvage");
      processes.killAllNodes();
      assertThat(
              CommandResult.runCommand(
                      "salvage",
                      "--registry-dir",
                      registry.toString(),
                      "--output",
                      directory.resolve("salvaged").toString(),
                      store.getDataDirectory().toString())
                  .assertSuccess()
                  .stdout())
          .contains(": 1 rows", "added source prep_stats@1");
      Files.move(registry, registry.resolveSibling("refused"));
      Files.move(current, registry);
      processes.startMissingNodes();
      assertThat(cluster.runWhenAvailable("get", "prep@1", "restaurant_id=1").stdout())
          .contains("4321");
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
