package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.backup.BackupSeries;
import dev.genlock.backup.BackupWriter;
import dev.genlock.backup.RowProgress;
import dev.genlock.cli.command.ExitCodes;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import dev.genlock.testing.S3Server;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Crosses the reuse of files with writes, replace loads, rollbacks, erasures and a reshard. */
class BackupSeriesEndToEndTest {
  private static final int KEY_COUNT = 1000;
  private static final ClusterOptions OPTIONS =
      ClusterOptions.DEFAULT.withFreeBasePort().withRegistryNodeCount(1).withStoreNodeCount(1);

  @TempDir Path directory;
  private final Instant startTime = Instant.now().minusSeconds(600);
  private int keyCount = KEY_COUNT;
  private int comparisonCount;

  @Test
  void seriesInS3HoldsTheRowsOfFullBackupsAndRestores() throws Exception {
    DataLocation series = DataLocation.parse(S3Server.getInstance().createBucket() + "/backups");
    try (TestCluster cluster = new TestCluster(OPTIONS)) {
      cluster.applyView("prep", "s");
      loadRows(cluster, 1, "replace");
      List<Runnable> changes =
          List.of(
              () -> loadRows(cluster, 2, "replace"),
              () -> cluster.runForJson("source", "rollback", "prep_stats@1"),
              () -> loadRows(cluster, 3, "merge"),
              () -> cluster.runForJson("erase", "restaurant=7", "--wait"),
              () -> reshardKeyspace(cluster, 3));
      for (Runnable change : changes) {
        await()
            .pollInSameThread()
            .atMost(Duration.ofMinutes(1))
            .until(
                () ->
                    addBackup(cluster, series).findValues("reused").stream()
                        .allMatch(JsonNode::asBoolean));
        assertNewestEqualsFullBackup(cluster, series);
        change.run();
        JsonNode index = addBackup(cluster, series);
        assertNewestEqualsFullBackup(cluster, series);
        assertThat(index.findValues("reused"))
            .as("change %d: %s", changes.indexOf(change), index)
            .anyMatch(reused -> !reused.asBoolean());
      }
      assertThat(series.listChildren()).hasSize(2);
      assertDamagedIndexIsSkipped(cluster, series);
      assertDamagedFileIsNotReused(cluster, DataLocation.of(directory));
      assertDamagedFileIsNotReused(cluster, series.resolve("single"));
      assertScheduleOutlastsAFailure(cluster);
      // Each shard now has several pages.
      keyCount = 60_000;
      loadRows(cluster, 4, "replace");
      assertScanSurvivesChange(cluster, () -> reshardKeyspace(cluster, 2));
      assertScanSurvivesChange(cluster, () -> loadRows(cluster, 5, "replace"));
      assertScanSurvivesChange(
          cluster,
          () -> {
            cluster.getProcesses().killNode("store-1");
            cluster.getProcesses().startMissingNodes();
          });
    }
    series.resolve("29990101T000000.000Z/catalog.bin").writeBytes(new byte[0]);
    try (TestCluster restored = new TestCluster(OPTIONS)) {
      restored
          .runCommand("backup", "--output", series, "--keep=1")
          .assertFailure(ExitCodes.REFUSED, "is a backup of cluster");
      restored.runCommand("restore", series, "--erasures", series).assertSuccess();
      JsonNode vectors = restored.runForJson("get", "prep@1", "restaurant_id=6").path("vectors");
      assertThat(vectors.at("/0/values/0").asDouble()).isEqualTo(18);
      assertThat(
              restored
                  .runForJson("get", "prep@1", "restaurant_id=7")
                  .at("/vectors/0/statuses/0")
                  .asString())
          .isEqualTo("NOT_FOUND");
      assertNewestEqualsFullBackup(restored, series);
    }
  }

  /** After the second start from one copy of the disks, terms and change counts repeat. */
  @Test
  void seriesFollowsAClusterThatRestartsFromACopyOfItsDisks() throws Exception {
    DataLocation series = DataLocation.of(directory.resolve("series"));
    Path copy = directory.resolve("disks");
    try (TestCluster cluster = new TestCluster(OPTIONS)) {
      LocalCluster processes = cluster.getProcesses();
      cluster.applyView("prep", "s");
      loadRows(cluster, 1, "merge");
      processes.killAllNodes();
      copyDirectory(processes.getDirectory(), copy);
      for (int version = 2; version <= 3; version++) {
        processes.killAllNodes();
        DataLocation.of(processes.getDirectory()).deleteDirectory();
        copyDirectory(copy, processes.getDirectory());
        processes.startMissingNodes();
        cluster.waitUntilReplicated();
        loadRows(cluster, version, "merge");
        addBackup(cluster, series);
        assertNewestEqualsFullBackup(cluster, series);
      }
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  private void assertDamagedIndexIsSkipped(TestCluster cluster, DataLocation series)
      throws IOException {
    DataLocation damaged = series.listChildren().getLast().location();
    damaged.resolve("backup.json").writeBytes(new byte[8]);

    CommandResult result = cluster.runCommand("backup", "--output", series, "--keep=1");

    result.assertSuccess();
    assertThat(result.stderr()).contains(damaged + " is damaged");
    assertThat(series.listChildren()).hasSize(1);
    assertNewestEqualsFullBackup(cluster, series);
  }

  private void assertDamagedFileIsNotReused(TestCluster cluster, DataLocation parent)
      throws IOException {
    DataLocation base = parent.resolve("base");
    DataLocation next = parent.resolve("next");
    cluster.runForJson("backup", "--output", base);
    List<FileEntry> files = listRowFiles(base);
    files.get(0).location().writeBytes(new byte[8]);
    files.get(1).location().deleteFile();

    assertThat(cluster.runForJson("backup", "--output", next, "--base", base).findValues("reused"))
        .filteredOn(reused -> !reused.asBoolean())
        .hasSizeGreaterThanOrEqualTo(2);
    base.deleteDirectory();
    assertNewestEqualsFullBackup(cluster, next);
  }

  /** Holds every shard's scan after its first page, until {@code change} has ended. */
  private void assertScanSurvivesChange(TestCluster cluster, Runnable change) throws Exception {
    DataLocation backup = DataLocation.of(directory.resolve("changed-" + comparisonCount));
    RowProgress runChangeOnce =
        new RowProgress() {
          private boolean hasRun;

          @Override
          public synchronized void addRows(long rowCount) {
            if (!hasRun) {
              hasRun = true;
              change.run();
            }
          }
        };
    try (GenlockClient client = cluster.connectClient()) {
      new BackupWriter(client, runChangeOnce).writeBackup(backup, null);
    }
    assertNewestEqualsFullBackup(cluster, backup);
  }

  private void assertScheduleOutlastsAFailure(TestCluster cluster) throws Exception {
    DataLocation series = DataLocation.of(directory.resolve("scheduled"));
    StringWriter stdout = new StringWriter();
    StringWriter stderr = new StringWriter();
    Thread schedule =
        Thread.ofPlatform()
            .start(
                () ->
                    Genlock.createCommandLine("backup")
                        .setOut(new PrintWriter(stdout))
                        .setErr(new PrintWriter(stderr))
                        .execute(
                            "backup",
                            "--output=" + series,
                            "--every=100ms",
                            "--url=" + cluster.getProcesses().getUrl()));
    try {
      await().atMost(Duration.ofMinutes(1)).until(() -> stdout.toString().contains("Saved backup"));
      series.resolve("SHA256SUMS").writeBytes(new byte[0]);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> stderr.toString().contains("the next follows on schedule"));
      int printedLength = stdout.toString().length();
      series.resolve("SHA256SUMS").deleteFile();
      await().atMost(Duration.ofMinutes(1)).until(() -> stdout.toString().length() > printedLength);
    } finally {
      await()
          .pollInSameThread()
          .until(
              () -> {
                schedule.interrupt();
                return !schedule.isAlive();
              });
    }
    assertNewestEqualsFullBackup(cluster, series);
  }

  private static JsonNode addBackup(TestCluster cluster, DataLocation series) {
    return cluster.runForJson("backup", "--output", series, "--keep=2");
  }

  private static void reshardKeyspace(TestCluster cluster, int shardCount) {
    cluster.runForJson("keyspace", "pin", 1, "--shards", shardCount);
    await()
        .pollInSameThread()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> cluster.runForJson("keyspace", "list").at("/keyspaces/0"),
            keyspace ->
                keyspace.path("shard_count").asInt() == shardCount
                    && !keyspace.hasNonNull("reshard_phase"));
  }

  private void loadRows(TestCluster cluster, int version, String mode) {
    String rows =
        IntStream.range(0, keyCount)
            .mapToObj(
                key -> TestCluster.formatRow(key, startTime.plusSeconds(version), key * version))
            .collect(Collectors.joining("\n"));
    try {
      cluster.runForJson(
          "load",
          "prep_stats@1",
          Files.writeString(directory.resolve("rows.jsonl"), rows),
          "--mode=" + mode);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void assertNewestEqualsFullBackup(TestCluster cluster, DataLocation series)
      throws IOException {
    DataLocation full = DataLocation.of(directory.resolve("full-" + comparisonCount++));
    cluster.runForJson("backup", "--output", full);
    assertThat(readRows(BackupSeries.openBackup(series).getLocation()))
        .hasSizeGreaterThanOrEqualTo(KEY_COUNT - 1)
        .isEqualTo(readRows(full));
  }

  private static List<FileEntry> listRowFiles(DataLocation backup) throws IOException {
    return backup.listChildren().stream().filter(file -> file.getName().endsWith(".rows")).toList();
  }

  private static List<String> readRows(DataLocation backup) throws IOException {
    List<String> rows = new ArrayList<>();
    for (FileEntry file : listRowFiles(backup)) {
      try (DataInputStream input = new DataInputStream(file.location().openInput())) {
        for (int length = input.readInt(); length > 0; length = input.readInt()) {
          byte[] block = input.readNBytes(length);
          for (RowBlockReader row = new RowBlockReader(block); row.next(); ) {
            rows.add(HexFormat.of().formatHex(block, row.getKeyOffset(), row.getEndOffset()));
          }
        }
      }
    }
    return rows.stream().sorted().toList();
  }
}
