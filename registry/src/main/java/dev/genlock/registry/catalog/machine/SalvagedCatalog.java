package dev.genlock.registry.catalog.machine;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ClusterLayout;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.registry.catalog.generation.RestoreManager.BackupCatalog;
import dev.genlock.registry.catalog.generation.SalvageManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import java.util.List;
import java.util.Map;

/** A catalog from a registry node's disk or a backup, which may be older than the stores' rows. */
public final class SalvagedCatalog {
  private final String clusterId;
  private final BackupCatalog catalog;

  /**
   * The catalog for a backup.
   *
   * @param changes what was changed to match the store nodes' layout
   */
  public record Export(CatalogReply reply, List<String> changes) {}

  private SalvagedCatalog(String clusterId, BackupCatalog catalog) {
    this.clusterId = clusterId;
    this.catalog = catalog;
  }

  public static SalvagedCatalog fromBackup(String clusterId, byte[] catalog) {
    return new SalvagedCatalog(clusterId, CatalogExport.decodeCatalog(catalog));
  }

  public static SalvagedCatalog fromState(
      String clusterId, long timeMicros, ClusterImage image, CatalogStateMachine machine) {
    return new SalvagedCatalog(
        clusterId,
        new BackupCatalog(timeMicros, image, machine.getState(), machine.getAllHistory()));
  }

  public String getClusterId() {
    return clusterId;
  }

  /**
   * Returns the newer of {@code saved} and this catalog's layout. A backup has no rosters, so it
   * takes those of {@code saved} in any case.
   */
  public ClusterLayout chooseLayout(ClusterLayout saved) {
    ClusterImage image = catalog.image();
    if (saved.getEpoch() > image.epoch()) {
      return saved;
    }
    ImageEditor editor = new ImageEditor(image);
    if (image.rosters().isEmpty()) {
      saved.toImage().rosters().values().forEach(editor.rosters::put);
    }
    return ClusterLayout.fromImage(image.apply(editor.toDelta()));
  }

  /**
   * Encodes the catalog for rows that were read under {@code layout}.
   *
   * @param versionIds the table id of the data version that was read, by source id
   * @param incompleteShardIds the shards that may lack acknowledged writes
   */
  public Export exportCatalog(
      ClusterLayout layout, Map<Integer, Integer> versionIds, List<Integer> incompleteShardIds) {
    CatalogEditor editor =
        new CatalogEditor(
            catalog.state(), new ImageEditor(catalog.image()), catalog.timeMicros(), 0, false);
    List<String> changes =
        SalvageManager.adoptLayout(editor, layout, versionIds, incompleteShardIds);
    return new Export(CatalogExport.exportCatalog(editor, clusterId, catalog.history()), changes);
  }
}
