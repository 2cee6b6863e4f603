package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.backup.ErasureFile;
import dev.genlock.client.GenlockClient;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalNode;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.location.DataLocation;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Salvages one store node of a cluster that has dropped an erasure since its backup. */
class SalvageLossEndToEndTest {
  private static final ClusterOptions OPTIONS =
      ClusterOptions.DEFAULT.withRegistryNodeCount(1).withStoreNodeCount(1);

  @TempDir static Path directory;
  private static List<String> syncedPaths;

  @BeforeAll
  static void runAndStopCluster() throws IOException {
    try (TestCluster cluster = new TestCluster(OPTIONS.withFreeBasePort().withStoreNodeCount(3));
        GenlockClient client = cluster.connectClient()) {
      cluster.applyView("prep", "s");
      checkpointWriter(client, 1);
      cluster.runCommand("erase", "restaurant=1", "--wait").assertSuccess();
      recordExport(cluster);
      cluster.runCommand("backup", "--output", directory.resolve("backup")).assertSuccess();
      client.callAdmin(new AdminRequest.DropErasures(Instant.now()));
      cluster.applyView("prep", "min");
      cluster.getProcesses().stop();
      for (LocalNode store : cluster.getProcesses().getNodes(NodeRole.STORE)) {
        Files.move(store.getDataDirectory(), directory.resolve(store.getId()));
      }
    }
  }

  @Test
  void exportSyncsItsDirectory() {
    assertThat(syncedPaths).contains(directory.toString());
  }

  @Test
  void droppedErasureStaysDropped() throws IOException {
    assertThat(
            ErasureFile.read(DataLocation.of(salvageOneStore("dropped").resolve("erasures.bin"))))
        .isEmpty();
  }

  @Test
  void resumedWriterDoesNotEndTheGapOfMissingReplicas() {
    Path salvaged = salvageOneStore("lossy");
    try (TestCluster cluster = new TestCluster(OPTIONS.withFreeBasePort());
        GenlockClient client = cluster.connectClient()) {
      cluster.runCommand("restore", salvaged, "--erasures", salvaged).assertSuccess();
      checkpointWriter(client, 2);

      assertThat(cluster.runForJson("status").at("/sources/0/gaps")).isNotEmpty();
    }
  }

  private static Path salvageOneStore(String name) {
    Path output = directory.resolve(name);
    CommandResult.runCommand(
            "salvage",
            "--backup",
            directory.resolve("backup"),
            "--accept-data-loss",
            "--output",
            output,
            directory.resolve("store-1"))
        .assertSuccess();
    return output;
  }

  private static void checkpointWriter(GenlockClient client, long position) {
    long token = client.callAdmin(new AdminRequest.OpenWriter("prep_stats", 1, "stream")).token();
    client.callAdmin(
        new AdminRequest.CheckpointWriter(
            "prep_stats", 1, "stream", token, Map.of("a", position), null, List.of(), 0, null));
  }

  /** No restart can show a missing sync, so this observes the file calls with Flight Recorder. */
  private static void recordExport(TestCluster cluster) throws IOException {
    Path dump = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      cluster.runCommand("erasures", "export", directory.resolve("erasures.bin")).assertSuccess();
      recording.dump(dump);
    }
    syncedPaths =
        RecordingFile.readAllEvents(dump).stream()
            .filter(event -> event.hasField("path"))
            .map(event -> event.getString("path"))
            .toList();
  }
}
