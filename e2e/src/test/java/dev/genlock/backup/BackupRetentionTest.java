package dev.genlock.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.cli.TestCluster;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.registry.catalog.machine.CatalogExport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Compares the catalogs from the start and the end of a backup. */
class BackupRetentionTest {
  @Test
  void backupFailsOnlyIfARetentionWasShorterMeanwhile() {
    try (TestCluster cluster =
            new TestCluster(
                ClusterOptions.DEFAULT
                    .withFreeBasePort()
                    .withRegistryNodeCount(1)
                    .withStoreNodeCount(1));
        GenlockClient client = cluster.connectClient()) {
      CatalogReply original = applyRetention(client, "never");
      CatalogReply shortened = applyRetention(client, "1h");
      CatalogReply reverted = applyRetention(client, "never");

      BackupWriter.checkRetentions(original, original);
      BackupWriter.checkRetentions(shortened, reverted);
      SourceGeneration resumed =
          CatalogExport.decodeCatalog(shortened.catalog())
              .image()
              .sources()
              .values()
              .iterator()
              .next();
      long nowMicros = client.getClusterTimeMicros();
      SourceGeneration paused = resumed.withExpiryPausedAtMicros(nowMicros - 1_000_000);
      assertThat(BackupWriter.hasShorterRetention(paused, resumed, nowMicros)).isFalse();
      for (CatalogReply finalCatalog : List.of(shortened, reverted)) {
        assertThatThrownBy(() -> BackupWriter.checkRetentions(original, finalCatalog))
            .hasMessageContaining("stats@1 got a shorter retention");
      }
    }
  }

  @Test
  void statedRetentionChangesOnlyItsGeneration() {
    try (TestCluster cluster =
            new TestCluster(
                ClusterOptions.DEFAULT
                    .withFreeBasePort()
                    .withRegistryNodeCount(1)
                    .withStoreNodeCount(1));
        GenlockClient client = cluster.connectClient()) {
      applyRetention(client, "1h");
      CatalogReply catalog = applyRetention(client, "2h, revision: second");

      assertThatThrownBy(() -> createRetentions(catalog, Map.of()).checkExpiry(Long.MAX_VALUE / 2))
          .hasMessageContaining("--retention stats@1=1h --retention stats@2=2h");
      assertThatThrownBy(() -> createRetentions(catalog, Map.of("stats", "2h")).listChanges())
          .hasMessageContaining("different retentions");
      assertThat(createRetentions(catalog, Map.of("stats@1", "1h", "stats@2", "3h")).listChanges())
          .extractingByKeys("stats@1", "stats@2")
          .map(AdminRequest.RetentionChange::retention)
          .containsExactly(Duration.ofHours(1), Duration.ofHours(3));
      assertThat(createRetentions(catalog, Map.of()).listExpiryTimes())
          .containsEntry("stats@1", Timestamps.toMicros(catalog.time().plusSeconds(20)));
    }
  }

  private static RestoreRetentions createRetentions(
      CatalogReply catalog, Map<String, String> stated) {
    return new RestoreRetentions(
        new BackupIndex(
            BackupIndex.FORMAT_VERSION,
            "backup",
            "cluster",
            catalog.epoch(),
            catalog.time(),
            catalog.time().plusSeconds(20),
            null,
            null,
            List.of()),
        CatalogExport.decodeCatalog(catalog.catalog()).image().sources(),
        stated);
  }

  private static CatalogReply applyRetention(GenlockClient client, String retention) {
    String definitions =
        """
        entities: [{name: item, key: id, type: int64}]
        sources:
          - {name: stats, entities: [item], timestamp_field: time, initial_load: none,
             max_lag: never, retention: %s, columns: [{name: x, type: int64}]}
        """
            .formatted(retention);
    client.callAdmin(
        new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("a.yaml", definitions))));
    return client.callAdmin(new AdminRequest.ExportCatalog());
  }
}
