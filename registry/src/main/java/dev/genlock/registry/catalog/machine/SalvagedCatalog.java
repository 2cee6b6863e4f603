package dev.genlock.registry.catalog.machine;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ClusterLayout;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.registry.catalog.generation.RestoreManager.BackupCatalog;
import dev.genlock.registry.catalog.generation.SalvageManager;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.tables.CatalogTables;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** A catalog from a registry node's disk or a backup, which may be older than the stores' rows. */
public final class SalvagedCatalog {
  private final String clusterId;
  private final BackupCatalog catalog;
  private final Predicate<RegistryPosition> isInTimelines;

  /**
   * The catalog for a backup.
   *
   * @param changes what was changed to match the store nodes' layout
   */
  public record Export(CatalogReply reply, List<String> changes) {}

  private SalvagedCatalog(
      String clusterId, BackupCatalog catalog, Predicate<RegistryPosition> isInTimelines) {
    this.isInTimelines = isInTimelines;
    this.clusterId = clusterId;
    this.catalog = catalog;
  }

  public static SalvagedCatalog fromBackup(String clusterId, byte[] catalog) {
    return new SalvagedCatalog(clusterId, CatalogExport.decodeCatalog(catalog), _ -> true);
  }

  public static SalvagedCatalog fromState(
      String clusterId,
      long timeMicros,
      ClusterImage image,
      CatalogTables tables,
      Predicate<RegistryPosition> isInTimelines) {
    return new SalvagedCatalog(
        clusterId,
        new BackupCatalog(
            timeMicros,
            image,
            tables.state(),
            tables.auditLog().getEntries(),
            tables.getRetryRecords(),
            null),
        isInTimelines);
  }

  public String getClusterId() {
    return clusterId;
  }

  /**
   * A registry that was started from an older copy has issued epochs again, and its time has
   * advanced. Returns such a catalog with the epoch and time of its last change before that start,
   * and without rosters, so that the store nodes' layout decides. Returns any other one as it is.
   *
   * @param positions by store directory
   */
  public SalvagedCatalog discardFork(Map<Path, RegistryPosition> positions) {
    long forkMicros =
        positions.values().stream()
            .filter(position -> !containsPosition(position))
            .mapToLong(RegistryPosition::timeMicros)
            .max()
            .orElse(0);
    if (forkMicros == 0 || catalog.timeMicros() <= forkMicros) {
      return this;
    }
    List<Path> followers =
        positions.keySet().stream()
            .filter(path -> Objects.requireNonNull(positions.get(path)).timeMicros() > forkMicros)
            .toList();
    List<HistoryReply.Entry> history =
        catalog.history().stream()
            .takeWhile(entry -> Timestamps.toMicros(entry.time()) <= forkMicros)
            .toList();
    if (!followers.isEmpty()) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          ("the registry was started from an older copy, and the store directories %s followed it,"
                  + " but others did not; leave out the directories of one of these groups")
              .formatted(followers));
    } else if (catalog.history().stream()
        .skip(history.size())
        .anyMatch(entry -> !entry.caller().equals(HistoryReply.REGISTRY_CALLER))) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "the registry was started from an older copy, and then accepted changes that these store"
              + " nodes have not seen; use a copy that was never started, or --backup");
    }
    ClusterImage image = catalog.image();
    return new SalvagedCatalog(
        clusterId,
        new BackupCatalog(
            history.isEmpty() ? forkMicros : Timestamps.toMicros(history.getLast().time()),
            image
                .with()
                .epoch(history.isEmpty() ? 0 : history.getLast().epoch())
                .rosters(ClusterImage.EMPTY.rosters())
                .delegateTerms(ClusterImage.EMPTY.delegateTerms())
                .cells(ClusterImage.EMPTY.cells())
                .build(),
            catalog.state(),
            history,
            catalog.retryRecords(),
            catalog.version2ErasureIds()),
        isInTimelines);
  }

  private boolean containsPosition(RegistryPosition position) {
    return position.epoch() <= catalog.image().epoch()
        && (position.timelineId() == null || isInTimelines.test(position))
        && !new HistoryReply(catalog.history()).hasReissuedEpoch(position);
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
      ClusterLayout layout,
      Map<Integer, Integer> versionIds,
      List<Integer> incompleteShardIds,
      Instant salvageTime) {
    CatalogEditor editor =
        new CatalogEditor(
            catalog.state(), new ImageEditor(catalog.image()), catalog.timeMicros(), 0, false);
    List<String> changes =
        SalvageManager.adoptLayout(editor, layout, versionIds, incompleteShardIds, salvageTime);
    return new Export(
        CatalogExport.exportCatalog(editor, clusterId, catalog.history(), catalog.retryRecords()),
        changes);
  }
}
