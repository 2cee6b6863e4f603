package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills node processes in the middle of a backup and of a restore, and then reads every row. */
class BackupFaultsEndToEndTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int KEY_COUNT = 600_000;
  private static final int BATCH_SIZE = 10_000;

  @TempDir Path directory;

  @Test
  void everyRowSurvivesNodeFailuresDuringBackupAndRestore() throws IOException {
    Path backup = directory.resolve("backup");
    Manifest manifest;
    try (TestCluster original = new TestCluster()) {
      manifest = fillCluster(original);
      original.waitUntilReplicated();
      String leader = original.findRegistryLeader();

      runWithFault(
              original,
              () -> hasSavedRows(backup),
              () -> List.of("store-1", leader).forEach(original.getProcesses()::killNode),
              "backup",
              "--output=" + backup)
          .assertSuccess();
    }
    try (TestCluster restored = new TestCluster()) {
      runWithFault(
              restored,
              () -> countSourceRows(restored) > 0,
              restored.getProcesses()::killAllNodes,
              "restore",
              backup,
              "--erasures",
              backup)
          .assertFailure(ExitCodes.UNAVAILABLE, "error: ");
      restored.getProcesses().startMissingNodes();
      restored.waitUntilReplicated();
      assertThat(restored.runCommand("status").stdout()).contains("has not finished");
      long savedRowCount = countSourceRows(restored);
      assertThat(savedRowCount).isLessThan(KEY_COUNT);

      String leader = restored.findRegistryLeader();
      runWithFault(
              restored,
              () -> countSourceRows(restored) > savedRowCount,
              () -> List.of("store-2", leader).forEach(restored.getProcesses()::killNode),
              "restore",
              backup,
              "--erasures",
              backup)
          .assertSuccess();
      assertAllRowsAreServed(restored, manifest);
    }
  }

  /** Until the rows are copied, only their files have any content. */
  private static boolean hasSavedRows(Path backup) throws IOException {
    return DataLocation.of(backup).listChildren().stream().anyMatch(file -> file.sizeBytes() > 0);
  }

  /** Runs a command, and injects {@code fault} once it has made progress and before it ends. */
  private static CommandResult runWithFault(
      TestCluster cluster, Callable<Boolean> hasProgress, Runnable fault, Object... arguments) {
    CompletableFuture<CommandResult> result =
        CompletableFuture.supplyAsync(
            () -> cluster.runCommand(arguments), Thread::startVirtualThread);
    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(TIMEOUT)
        .until(() -> result.isDone() || hasProgress.call());
    assertThat(result).as("the command when the fault begins").isNotDone();
    fault.run();
    return result.join();
  }

  /** Each key's value is the key itself, in minutes. */
  private static Manifest fillCluster(TestCluster cluster) throws IOException {
    Path manifestFile = cluster.applyView("prep", "min");
    cluster.runForJson("promote", "eta", manifestFile);
    Instant now = Instant.now();
    try (GenlockClient client = cluster.connectClient()) {
      SourceWriter writer = client.openWriter("prep_stats", 1, null);
      for (long firstKey = 0; firstKey < KEY_COUNT; firstKey += BATCH_SIZE) {
        writer.write(
            LongStream.range(firstKey, firstKey + BATCH_SIZE)
                .mapToObj(
                    key ->
                        Map.<String, Object>of(
                            "restaurant_id", key, "event_time", now, "prep_seconds", key * 60.0))
                .toList());
      }
    }
    return Manifest.read(manifestFile);
  }

  private static long countSourceRows(TestCluster cluster) {
    return cluster.runForJson("status").at("/sources/0/row_count").asLong(0);
  }

  private static void assertAllRowsAreServed(TestCluster cluster, Manifest manifest) {
    try (GenlockClient client = cluster.connectClient()) {
      FeatureReader reader = client.openReader("eta", manifest);
      for (long firstKey = 0; firstKey < KEY_COUNT; firstKey += BATCH_SIZE) {
        long[] keys = LongStream.range(firstKey, firstKey + BATCH_SIZE).toArray();
        FeatureBatch batch = reader.getVectors(reader.createKeyBatch(BATCH_SIZE).setLongs(0, keys));
        for (int index = 0; index < BATCH_SIZE; index++) {
          assertThat(batch.getVector(index).getDouble(0)).isEqualTo((double) keys[index]);
        }
      }
    }
  }
}
