package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs up delayed shards, whose scans are ahead of their reads and end late. */
class DelayedBackupEndToEndTest {
  private static final int KEY_COUNT = 2000;

  @TempDir Path directory;

  private final Instant startTime = Instant.now().minusSeconds(600);

  @Test
  void backupUnderWritesRestoresIntoAClusterThatCannotDelayThePinnedKeyspace() throws IOException {
    Path backup = directory.resolve("backup");
    ClusterOptions options = ClusterOptions.DEFAULT.withFreeBasePort().withRegistryNodeCount(1);
    AtomicInteger acknowledgedRound = new AtomicInteger();
    Manifest manifest;
    int roundBeforeBackup;
    try (TestCluster original = new TestCluster(options.withStoreNodeCount(4));
        GenlockClient client = original.connectClient()) {
      manifest = Manifest.read(original.applyView("prep", "s"));
      client.callAdmin(new AdminRequest.PromoteDeployments(Map.of("eta", manifest.id()), null));
      original.runCommand("keyspace", "pin", 1, "--caches", "cells").assertSuccess();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> client.callAdmin(new AdminRequest.GetKeyspaces()).keyspaces().get(0).delayed());
      SourceWriter writer = client.openWriter("prep_stats", 1, null);
      AtomicBoolean isStopped = new AtomicBoolean();
      CompletableFuture<Void> writes =
          CompletableFuture.runAsync(
              () -> {
                while (!isStopped.get()) {
                  writer.write(createRows(acknowledgedRound.get() + 1));
                  acknowledgedRound.incrementAndGet();
                }
              },
              Thread::startVirtualThread);
      try {
        await().atMost(Duration.ofMinutes(1)).until(() -> acknowledgedRound.get() >= 2);
        roundBeforeBackup = acknowledgedRound.get();
        original.runCommand("backup", "--output", backup).assertSuccess();
      } finally {
        isStopped.set(true);
        writes.join();
      }
    }

    try (TestCluster restored = new TestCluster(options.withStoreNodeCount(1));
        GenlockClient client = restored.connectClient()) {
      restored.runCommand("restore", backup, "--erasures", backup).assertSuccess();
      FeatureReader reader = client.openReader("eta", manifest);
      for (int key = 0; key < KEY_COUNT; key++) {
        Number value = (Number) reader.getVector(Map.of("restaurant_id", key)).getValue(0);
        assertThat(value.intValue()).isBetween(roundBeforeBackup, acknowledgedRound.get());
      }
    }
  }

  private List<Map<String, Object>> createRows(int round) {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(
            key ->
                Map.<String, Object>of(
                    "restaurant_id",
                    key,
                    "event_time",
                    startTime.plusMillis(round),
                    "prep_seconds",
                    (double) round))
        .toList();
  }
}
