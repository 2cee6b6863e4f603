package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.ReplaceLoad;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Data versions that are large enough for files survive damage to those, on real processes. */
class RowFileEndToEndTest {
  private static final int ROW_COUNT = 3000;
  private static final int SHARD_COUNT = 6;
  private static final List<String> STORE_IDS = List.of("store-1", "store-2", "store-3");
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String DEFINITIONS =
      """
      entities: [{name: account, key: id, type: int64}]
      sources:
        - {name: notes, entities: [account], timestamp_field: time, initial_load: none,
           max_lag: never, columns: [{name: text, type: string}]}
      views: [{name: note, source: notes, max_staleness: never, features: [{name: text, type: string}]}]
      """;

  @AutoClose private final TestCluster cluster = new TestCluster();
  @TempDir Path directory;

  @Test
  void damagedArchivesAreRepairedAndADamagedTableRebuildsItsNode() throws IOException {
    cluster.runForJson(
        "apply", Files.writeString(directory.resolve("a.yaml"), DEFINITIONS), "--wait");
    List<Path> archiveFiles = replaceRows(1);
    assertThat(replaceRows(2)).containsAll(archiveFiles);

    LocalCluster processes = cluster.getProcesses();
    processes.killAllNodes();
    Files.delete(archiveFiles.getFirst());
    for (Path file : archiveFiles.subList(1, SHARD_COUNT)) {
      flipByte(file);
    }
    for (Path file : listRowFiles("store-2")) {
      flipByte(file);
    }
    processes.startMissingNodes();
    cluster.waitUntilReplicated();

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(listRowFiles("store-1"))
                    .hasSize(2 * SHARD_COUNT)
                    .doesNotContainAnyElementsOf(archiveFiles));
    assertThat(processes.getNode("store-1").getDataDirectory().resolve("quarantine-1"))
        .doesNotExist();
    assertThat(processes.getNode("store-2").getDataDirectory().resolve("quarantine-1")).exists();
    assertRows(2);
    cluster.runForJson("source", "rollback", "notes@1");
    assertRows(1);

    crashDuringLoad(3);
    assertThat(processes.getNode("store-1").getDataDirectory().resolve("quarantine-1"))
        .doesNotExist();
    assertThat(processes.getNode("store-3").getDataDirectory().resolve("quarantine-1")).exists();
    assertRows(3);
  }

  /** All stores crash after half of the rows, and store-3 loses its files of those. */
  private void crashDuringLoad(int version) throws IOException {
    Instant time = Instant.now();
    List<Map<String, Object>> rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(
                id ->
                    Map.<String, Object>of("id", id, "time", time, "text", formatText(version, id)))
            .toList();
    AdminRequest.BeginReplace request =
        new AdminRequest.BeginReplace("notes", 1, time, null, ROW_COUNT, 0, null, List.of());
    try (GenlockClient client = cluster.connectClient();
        ReplaceLoad load =
            client
                .getDataVersionClient()
                .beginReplace(client.openWriter("notes", 1, null), request, AdminOptions.DEFAULT)) {
      List<Path> oldFiles = listRowFiles("store-3");
      load.write(rows.subList(0, ROW_COUNT / 2));
      STORE_IDS.forEach(cluster.getProcesses()::killNode);
      for (Path file : listRowFiles("store-3")) {
        if (!oldFiles.contains(file)) {
          Files.delete(file);
        }
      }
      cluster.getProcesses().startMissingNodes();
      load.write(rows.subList(ROW_COUNT / 2, ROW_COUNT));
      load.seal();
    }
  }

  /** Returns the files of store-1, once every store's checkpoints refer to the new version. */
  private List<Path> replaceRows(int version) throws IOException {
    List<Path> oldCheckpoints = new ArrayList<>();
    for (String nodeId : STORE_IDS) {
      oldCheckpoints.addAll(listFiles(nodeId, ".checkpoint"));
    }
    Instant time = Instant.now();
    String rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> id + "," + time + "," + formatText(version, id))
            .collect(Collectors.joining("\n", "id,time,text\n", "\n"));
    cluster.runForJson(
        "load",
        "notes@1",
        Files.writeString(directory.resolve("rows.csv"), rows),
        "--mode=replace");
    for (String nodeId : STORE_IDS) {
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  listRowFiles(nodeId).size() == version * SHARD_COUNT
                      && hasNewCheckpoints(nodeId, oldCheckpoints));
    }
    return listRowFiles("store-1");
  }

  private void assertRows(int version) {
    try (GenlockClient client = cluster.connectClient()) {
      FeatureBatch batch =
          client
              .openViewReader("note", 1)
              .getVectors(IntStream.range(0, ROW_COUNT).mapToObj(id -> Map.of("id", id)).toList());
      for (int id = 0; id < ROW_COUNT; id++) {
        assertThat(batch.getVector(id).getString(0)).isEqualTo(formatText(version, id));
      }
    }
  }

  private List<Path> listRowFiles(String nodeId) throws IOException {
    return listFiles(nodeId, ".rows");
  }

  /** A checkpoint deletes its predecessor once it is durable. */
  private boolean hasNewCheckpoints(String nodeId, List<Path> oldCheckpoints) throws IOException {
    List<Path> checkpoints = listFiles(nodeId, ".checkpoint");
    return checkpoints.size() == SHARD_COUNT && Collections.disjoint(checkpoints, oldCheckpoints);
  }

  private List<Path> listFiles(String nodeId, String suffix) throws IOException {
    try (Stream<Path> files =
        Files.list(cluster.getProcesses().getNode(nodeId).getDataDirectory().resolve("data"))) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }

  private static void flipByte(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  private static String formatText(int version, int id) {
    return version + "-" + id + "x".repeat(3000);
  }
}
