package dev.genlock.registry.catalog;

import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.StatusReply;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;

/** A catalog with three promotions, and a new cluster into which it is restored. */
abstract class RestoreFixture extends DataVersionFixture {
  static final String SETTINGS = "initial_load: none, max_lag: never";

  final DataVersionFixture target = createCluster();

  @BeforeEach
  void promoteThreeTimes() {
    call(new AdminRequest.UpgradeCluster());
    for (int number = 1; number <= 3; number++) {
      applyAndBackfill(formatSource(SETTINGS) + formatView("prep", number, "never"));
      promote("eta", createManifest("prep@" + number + ":*"));
    }
  }

  static DataVersionFixture createCluster() {
    DataVersionFixture cluster = new DataVersionFixture() {};
    cluster.call(new AdminRequest.UpgradeCluster());
    cluster.advanceTime(HOUR);
    return cluster;
  }

  static byte[] exportCatalog(CatalogFixture cluster) {
    return cluster.call(new AdminRequest.ExportCatalog()).catalog();
  }

  static void restoreCatalog(CatalogFixture cluster, byte[] catalog) {
    restoreCatalog(cluster, catalog, true);
  }

  static void restoreCatalog(CatalogFixture cluster, byte[] catalog, boolean recordsGap) {
    String backupId = Integer.toHexString(Arrays.hashCode(catalog));
    cluster.call(new AdminRequest.BeginRestore(backupId, catalog, 100));
    cluster.completeBackfills();
    cluster.call(new AdminRequest.FinishRestore(backupId, recordsGap));
  }

  static long openWriter(CatalogFixture cluster) {
    return cluster.call(new AdminRequest.OpenWriter("stats", 1, "stream")).token();
  }

  static void checkpointWriter(
      CatalogFixture cluster, long token, String partition, long position) {
    cluster.call(
        new AdminRequest.CheckpointWriter(
            "stats", 1, "stream", token, Map.of(partition, position), null, List.of(), 0, null));
  }

  static List<StatusReply.Gap> listGaps(CatalogFixture cluster) {
    return cluster.getStatus().sources().getFirst().gaps();
  }
}
