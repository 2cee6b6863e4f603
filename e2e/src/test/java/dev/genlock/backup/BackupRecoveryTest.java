package dev.genlock.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.cli.TestCluster;
import dev.genlock.client.GenlockClient;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.registry.catalog.machine.CatalogExport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupRecoveryTest {
  @Test
  void backupFailsOnlyIfAShardWasRecoveredAfterItsCatalog() throws IOException {
    try (TestCluster cluster =
            new TestCluster(
                ClusterOptions.DEFAULT
                    .withFreeBasePort()
                    .withRegistryNodeCount(1)
                    .withStoreNodeCount(1));
        GenlockClient client = cluster.connectClient()) {
      cluster.applyView("prep", "s");
      cluster.getProcesses().killNode("store-1");
      Path disk = cluster.getProcesses().getNode("store-1").getDataDirectory();
      Files.move(disk, disk.resolveSibling("lost"));
      cluster.getProcesses().launchNode("store-1");
      long savedEpoch = client.callAdmin(new AdminRequest.ExportCatalog()).epoch();
      client.callAdmin(new AdminRequest.RecoverShard(1));
      CatalogReply recovered = client.callAdmin(new AdminRequest.ExportCatalog());
      List<HistoryReply.Entry> history = CatalogExport.decodeCatalog(recovered.catalog()).history();

      BackupWriter.checkRecoveries(recovered.epoch(), history);
      assertThatThrownBy(() -> BackupWriter.checkRecoveries(savedEpoch, history))
          .hasMessageContaining("shard 1 was recovered during the backup");
    }
  }
}
