package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.cli.command.ExitCodes;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.protocol.admin.AdminRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Restores one backup, whose rows its retention has expired since. */
class RestoreOptionsEndToEndTest {
  private static final ClusterOptions OPTIONS =
      ClusterOptions.DEFAULT.withRegistryNodeCount(1).withStoreNodeCount(1);
  private static final String DEFINITIONS =
      """
      entities: [{name: item, key: id, type: int64}]
      sources:
        - {name: stats, entities: [item], timestamp_field: time, initial_load: none,
           max_lag: never, retention: 1h, columns: [{name: x, type: int64}]}
      """;

  @TempDir static Path backup;

  @BeforeAll
  static void writeBackup() {
    try (TestCluster cluster = new TestCluster(OPTIONS.withFreeBasePort());
        GenlockClient client = cluster.connectClient()) {
      client.callAdmin(
          new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("a.yaml", DEFINITIONS))));
      SourceWriter writer = client.openWriter("stats", 1, null);
      // One row expires each second, however long the backup takes to start.
      Instant oldestTime = Instant.now().minusSeconds(3600);
      writer.write(
          IntStream.range(0, 600)
              .mapToObj(key -> Map.of("id", key, "time", oldestTime.plusSeconds(key), "x", 1))
              .toList());
      cluster.runCommand("backup", "--output", backup).assertSuccess();
      long removalMicros =
          client.getClusterTimeMicros() + LeaseTimes.FENCE_NANOS / 1000 + 2_000_000;
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> client.getClusterTimeMicros() > removalMicros);
    }
  }

  @Test
  void erasuresMustBeStated() {
    CommandResult.runCommand(
            "restore", backup, "--url=http://127.0.0.1:" + OPTIONS.withFreeBasePort().basePort())
        .assertFailure(ExitCodes.REFUSED, "--erasures " + backup);
  }

  @Test
  void imminentExpiryMustBeConfirmedAndALaterOneIsNamed(@TempDir Path freshBackup) {
    String definitions =
        DEFINITIONS.replace("1h", "9m")
            + DEFINITIONS
                .substring(DEFINITIONS.indexOf("  - "))
                .replace("stats", "other")
                .replace("1h", "30d");
    try (TestCluster cluster = new TestCluster(OPTIONS.withFreeBasePort());
        GenlockClient client = cluster.connectClient()) {
      client.callAdmin(
          new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("a.yaml", definitions))));
      client
          .openWriter("stats", 1, null)
          .write(List.of(Map.of("id", 1, "time", Instant.now(), "x", 1)));
      cluster.runCommand("backup", "--output", freshBackup).assertSuccess();
    }

    try (TestCluster cluster = new TestCluster(OPTIONS.withFreeBasePort())) {
      cluster
          .runCommand("restore", freshBackup, "--erasures", freshBackup)
          .assertFailure(ExitCodes.REFUSED, "add: --retention stats=9m");
      CommandResult result =
          cluster.runCommand(
              "restore", freshBackup, "--erasures", freshBackup, "--retention", "stats=9m");

      assertThat(result.assertSuccess().stderr())
          .contains("other@1 has the backup's retention of 30d")
          .doesNotContain("stats@1");
    }
  }

  @Test
  void retentionThatExpiredRowsMustBeStated() {
    try (TestCluster cluster = new TestCluster(OPTIONS.withFreeBasePort())) {
      cluster
          .runCommand("restore", backup, "--erasures", backup)
          .assertFailure(ExitCodes.REFUSED, "--retention stats=1h");
      cluster
          .runCommand("restore", backup, "--erasures", backup, "--retention", "stat=30d")
          .assertFailure(ExitCodes.REFUSED, "does not have: [stat]");
      assertThat(cluster.runForJson("status").path("sources")).isEmpty();

      JsonNode index =
          cluster.runForJson("restore", backup, "--erasures", backup, "--retention", "stats=30d");

      assertThat(cluster.runForJson("status").at("/sources/0/row_count").asLong())
          .isPositive()
          .isEqualTo(index.at("/sources/0/row_count").asLong());
    }
  }
}
