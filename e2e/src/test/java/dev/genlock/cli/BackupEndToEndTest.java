package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.cli.command.Output;
import dev.genlock.client.ClientOptions;
import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.client.WriterSession;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.security.ClientCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs up real node processes under writes, and restores into a cluster of another size. */
class BackupEndToEndTest {
  private static final int KEY_COUNT = 20_000;
  private static final int BATCH_SIZE = 500;
  private static final int DELETED_KEY = KEY_COUNT;

  @TempDir Path directory;

  private final Instant startTime = Instant.now().minusSeconds(600);

  /** Record {@code n} of the stream sets key {@code n % KEY_COUNT} to {@code n} minutes. */
  private final AtomicLong acknowledgedCount = new AtomicLong();

  @Test
  void restoredClusterServesEveryAcknowledgedValueAndRollsBack() throws Exception {
    Path backup = directory.resolve("backup");
    ClusterOptions options = ClusterOptions.DEFAULT.withFreeBasePort().withRegistryNodeCount(1);
    try (TestCluster original = new TestCluster(options.withStoreNodeCount(1));
        GenlockClient oldClient = original.connectClient()) {
      Path secondsFile = original.applyView("prep", "s");
      Path minutesFile = original.applyView("prep", "min");
      Manifest seconds = Manifest.read(secondsFile);
      Manifest minutes = Manifest.read(minutesFile);
      for (Manifest manifest : List.of(seconds, minutes)) {
        oldClient.callAdmin(
            new AdminRequest.PromoteDeployments(Map.of("eta", manifest.id()), null));
      }
      FeatureReader oldReader = oldClient.openReader("eta", minutes);
      long countBeforeBackup = backUpUnderWrites(original, oldClient, backup);
      original
          .runCommand("backup", "--output", backup)
          .assertFailure(ExitCodes.REFUSED, "is not empty");
      original
          .runCommand("restore", backup, "--erasures", backup)
          .assertFailure(ExitCodes.REFUSED, "empty cluster");
      original.getProcesses().killAllNodes();

      // The new cluster has the old one's addresses, so the old client reaches it.
      try (TestCluster restored = new TestCluster(options.withStoreNodeCount(4));
          GenlockClient client = restored.connectClient()) {
        assertDamageIsRefused(restored, backup);
        assertPartialRestoreServesNothing(restored, client, backup, minutes);
        restored.runCommand("restore", backup, "--erasures", backup).assertSuccess();
        assertThat(restored.runCommand("status").stdout()).doesNotContain("has not finished");

        FeatureReader reader = client.openReader("eta", minutes);
        assertThat(reader.getActiveManifestId()).isEqualTo(minutes.id());
        assertValues(reader, 1, countBeforeBackup, acknowledgedCount.get());
        SourceWriter writer = client.openWriter("prep_stats", 1, null);
        writer.write(List.of(createRow(DELETED_KEY, 0)));
        assertThat(reader.getVector(Map.of("restaurant_id", DELETED_KEY)).isPresent(0))
            .as("a row older than its restored tombstone")
            .isFalse();
        await()
            .atMost(Duration.ofMinutes(1))
            .untilAsserted(
                () ->
                    assertThatThrownBy(() -> oldReader.getVector(Map.of("restaurant_id", 1)))
                        .hasMessageContaining("bound to cluster"));

        restored.runCommand("rollback", "eta").assertFailure(ExitCodes.REFUSED, "has a gap");
        WriterSession session = client.openSession(writer, "stream");
        long position = session.getResumePositions().get("p0");
        assertThat(position).isGreaterThanOrEqualTo(KEY_COUNT);
        do {
          position = writeBatch(session, position);
        } while (position < acknowledgedCount.get());
        restored
            .runCommand("rollback", "eta")
            .assertFailure(ExitCodes.REFUSED, "declare-complete prep_stats@1");
        restored
            .runCommand(
                "source", "declare-complete", "prep_stats@1", "--until=now", "--reason=replayed")
            .assertSuccess();
        restored.runCommand("rollback", "eta").assertSuccess();

        assertValues(client.openReader("eta", seconds), 60, position, position);
        assertThat(restored.runForJson("status").at("/deployments/0/active_manifest").asString())
            .isEqualTo(seconds.id());

        assertThat(restored.runCommand("writer", "list", "prep_stats@1").stdout())
            .containsPattern("stream +no .* stream");
        restored.runCommand("writer", "close", "prep_stats@1", "stream").assertSuccess();
        assertThat(
                restored
                    .runForJson("writer", "list", "prep_stats@1")
                    .get("inputs")
                    .findValuesAsString("name"))
            .doesNotContain("stream");
      }
    }
  }

  @Test
  void catalogRequestsNeedTheAdminRole() throws IOException {
    try (SecureGateway gateway = new SecureGateway();
        GenlockClient client =
            GenlockClient.connect(
                gateway.cluster.getStoreAddresses(),
                ClientOptions.DEFAULT.withCredentials(
                    ClientCredentials.fromFiles(
                        gateway.cluster.getAuthority().getCaFile(),
                        gateway.issueToken("monitor"))));
        GenlockClient admin =
            GenlockClient.connect(
                gateway.cluster.getStoreAddresses(), gateway.cluster.getClientOptions())) {
      byte[] catalog = admin.callAdmin(new AdminRequest.ExportCatalog()).catalog();
      for (AdminRequest<?> request :
          List.of(
              new AdminRequest.ExportCatalog(),
              new AdminRequest.BeginRestore("id", catalog, 0),
              new AdminRequest.FinishRestore("id", true))) {
        assertThatThrownBy(() -> client.callAdmin(request))
            .isInstanceOfSatisfying(
                GenlockException.class,
                e -> assertThat(e.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED));
        admin.callAdmin(request);
      }
    }
  }

  /** Returns the number of records that were acknowledged before the backup began. */
  private long backUpUnderWrites(TestCluster cluster, GenlockClient client, Path backup) {
    SourceWriter writer = client.openWriter("prep_stats", 1, null);
    writer.write(
        List.of(
            Map.of(
                "restaurant_id",
                DELETED_KEY,
                "event_time",
                startTime.plusSeconds(1),
                "_delete",
                true)));
    WriterSession session = client.openSession(writer, "stream");
    AtomicBoolean stopped = new AtomicBoolean();
    CompletableFuture<Void> writes =
        CompletableFuture.runAsync(
            () -> {
              while (!stopped.get()) {
                acknowledgedCount.set(writeBatch(session, acknowledgedCount.get()));
              }
            },
            Thread::startVirtualThread);
    try {
      await().atMost(Duration.ofMinutes(1)).until(() -> acknowledgedCount.get() >= KEY_COUNT);
      long countBeforeBackup = acknowledgedCount.get();
      cluster.runCommand("backup", "--output", backup).assertSuccess();
      long countAfterBackup = acknowledgedCount.get();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> acknowledgedCount.get() > countAfterBackup + BATCH_SIZE);
      return countBeforeBackup;
    } finally {
      stopped.set(true);
      writes.join();
    }
  }

  private static void assertDamageIsRefused(TestCluster cluster, Path backup) throws IOException {
    try (Stream<Path> listing = Files.list(backup)) {
      List<Path> files = listing.toList();
      assertThat(files).hasSizeGreaterThanOrEqualTo(5);
      for (Path file : files) {
        byte[] content = Files.readAllBytes(file);
        byte[] changed = content.clone();
        changed[changed.length / 2] ^= 1;
        for (byte[] damaged : List.of(changed, Arrays.copyOf(content, content.length / 2))) {
          Files.write(file, damaged);
          cluster
              .runCommand("restore", backup, "--erasures", backup)
              .assertFailure(ExitCodes.REFUSED, file.getFileName().toString(), "is damaged");
        }
        Files.delete(file);
        cluster
            .runCommand("restore", backup, "--erasures", backup)
            .assertFailure(ExitCodes.REFUSED, file.toString());
        Files.write(file, content);
      }
    }
    assertThat(cluster.runForJson("status").path("sources")).isEmpty();
  }

  /** Leaves the cluster as a restore does that is killed before its first row. */
  private static void assertPartialRestoreServesNothing(
      TestCluster cluster, GenlockClient client, Path backup, Manifest manifest)
      throws IOException {
    String backupId = Output.MAPPER.readTree(backup.resolve("backup.json")).path("id").asString();
    client.callAdmin(
        new AdminRequest.BeginRestore(
            backupId, Files.readAllBytes(backup.resolve("catalog.bin")), 100));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                client.callAdmin(AdminRequest.GetStatus.ALL).views().stream()
                    .allMatch(view -> view.backfillProgress() == 1));
    assertThatThrownBy(
            () -> client.openReader("eta", manifest).getVector(Map.of("restaurant_id", 1)))
        .isInstanceOfSatisfying(
            GenlockException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.GENERATION_NOT_READY));
    cluster.runCommand("rollback", "eta").assertFailure(ExitCodes.REFUSED, backupId);
    assertThat(cluster.runCommand("status").stdout()).contains(backupId + " has not finished");
  }

  /** Each key has its last record before {@code minCount}, or a later one before the maximum. */
  private static void assertValues(
      FeatureReader reader, int unitsPerMinute, long minCount, long maxCount) {
    FeatureBatch batch =
        reader.getVectors(
            reader.createKeyBatch(KEY_COUNT).setLongs(0, LongStream.range(0, KEY_COUNT).toArray()));
    for (int key = 0; key < KEY_COUNT; key++) {
      double position = batch.getVector(key).getDouble(0) / unitsPerMinute;
      assertThat(position % KEY_COUNT).isEqualTo(key);
      assertThat(position).isBetween((double) (minCount - KEY_COUNT), maxCount - 1.0);
    }
  }

  private long writeBatch(WriterSession session, long position) {
    long nextPosition = position + BATCH_SIZE;
    session.write(
        LongStream.range(position, nextPosition)
            .mapToObj(n -> createRow(n % KEY_COUNT, n))
            .toList());
    session.checkpoint(Map.of("p0", nextPosition), null);
    return nextPosition;
  }

  private Map<String, Object> createRow(long key, long position) {
    return Map.of(
        "restaurant_id",
        key,
        "event_time",
        startTime.plusNanos(position * 1000),
        "prep_seconds",
        position * 60.0);
  }
}
