package dev.genlock.backup;

import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ClusterLayout;
import dev.genlock.core.image.Erasure;
import dev.genlock.location.DataLocation;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.registry.catalog.machine.SalvagedCatalog;
import dev.genlock.registry.server.RegistryDirectory;
import dev.genlock.store.salvage.StoreDirectories;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a backup of a stopped cluster whose registry has lost a majority of its disks. */
public final class Salvager {
  private static final int MAX_LISTED_SHARD_COUNT = 20;

  /**
   * The outcome of a salvage.
   *
   * @param catalogChanges what the catalog had missed
   * @param incompleteShardIds the shards that may lack acknowledged writes
   * @param outdatedSources each {@code name@N} of which a shard missed a replace load or rollback
   */
  public record Result(
      BackupIndex backup,
      List<String> catalogChanges,
      List<Integer> incompleteShardIds,
      List<String> omittedRows,
      List<String> outdatedSources) {}

  private final @Nullable BackupDirectory earlierBackup;
  private final SalvagedCatalog savedCatalog;

  private Salvager(SalvagedCatalog savedCatalog, @Nullable BackupDirectory earlierBackup) {
    this.savedCatalog = savedCatalog;
    this.earlierBackup = earlierBackup;
  }

  /** Takes the catalog from a stopped registry node's directory. */
  public static Salvager fromRegistry(Path directory) throws IOException {
    return new Salvager(RegistryDirectory.readCatalog(directory), null);
  }

  /** Takes the catalog from an earlier backup. */
  public static Salvager fromBackup(BackupDirectory backup) throws IOException {
    return new Salvager(
        SalvagedCatalog.fromBackup(backup.readIndex().clusterId(), backup.readCatalog()), backup);
  }

  public Result salvageStores(
      List<Path> storeDirectories, Path outputDirectory, boolean acceptDataLoss)
      throws IOException {
    try (StoreDirectories stores =
        StoreDirectories.open(storeDirectories, savedCatalog.getClusterId())) {
      return writeBackup(
          savedCatalog.discardFork(stores.getRegistryPositions()),
          stores,
          outputDirectory,
          acceptDataLoss);
    }
  }

  private Result writeBackup(
      SalvagedCatalog catalog,
      StoreDirectories stores,
      Path outputDirectory,
      boolean acceptDataLoss)
      throws IOException {
    ClusterLayout savedLayout =
        stores
            .findNewestLayout()
            .orElseThrow(
                () ->
                    GenlockException.invalidArgument(
                        "no store directory has the file data/layout, which a node of this release writes after it has registered"));
    if (earlierBackup != null) {
      checkNotOutdated(earlierBackup.readIndex(), stores.getRegistryPositions().values());
    }
    ClusterLayout layout = catalog.chooseLayout(savedLayout);
    ClusterImage image = layout.toImage();
    List<Integer> incompleteShardIds = stores.listIncompleteShards(image);
    if (!incompleteShardIds.isEmpty() && !acceptDataLoss) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          describeIncompleteShards(incompleteShardIds)
              + " Add the directories of the other store nodes, or pass --accept-data-loss.");
    }
    BackupDirectory directory = BackupDirectory.create(DataLocation.of(outputDirectory));
    SalvagedCatalog.Export export;
    List<String> omittedRows;
    List<String> outdatedSources;
    List<BackupIndex.Source> sources = new ArrayList<>();
    try (RowSpool spool =
        new RowSpool(
            outputDirectory,
            image.sources(),
            incompleteShardIds,
            StoreDirectories.getRecoveryEpochs(image))) {
      stores.readShards(image, spool.getDirectory(), spool::addShard);
      omittedRows = spool.getOmissions();
      outdatedSources =
          spool.getOutdatedSourceIds().stream()
              .map(id -> Objects.requireNonNull(image.sources().get(id)))
              .map(
                  source ->
                      Names.removeGroupingSuffix(source.definition().name())
                          + "@"
                          + source.number())
              .distinct()
              .toList();
      export =
          catalog.exportCatalog(layout, spool.getVersionIds(), incompleteShardIds, Instant.now());
      for (CatalogReply.SourceTable table : export.reply().sources()) {
        long rowCount =
            directory.writeRows(
                BackupIndex.formatFileName(table),
                writer -> spool.drainRows(table.tableId(), writer::addBlock));
        sources.add(new BackupIndex.Source(table, rowCount, null, null));
      }
    }
    List<Erasure> erasures = new ArrayList<>(image.erasures().values());
    if (earlierBackup != null) {

      // A layout that is newer than the backup lacks an earlier erasure only if that was dropped.
      long knownEpoch =
          savedLayout.getEpoch() > earlierBackup.readIndex().epoch() ? savedLayout.getEpoch() : 0;
      earlierBackup.readErasures().stream()
          .filter(erasure -> erasure.epoch() > knownEpoch)
          .forEach(erasures::add);
    }
    return new Result(
        directory.writeCatalog(
            export.reply(),
            sources,
            erasures.stream().distinct().toList(),
            Instant.now(),
            true,
            List.of()),
        export.changes(),
        incompleteShardIds,
        omittedRows,
        outdatedSources);
  }

  /**
   * Throws CONFLICT if all store {@code positions} precede the epoch of {@code backup}. A backup
   * contains no rosters, so the outdated rosters of those directories would be used as current.
   */
  static void checkNotOutdated(BackupIndex backup, Collection<RegistryPosition> positions) {
    if (!Objects.requireNonNullElse(backup.salvaged(), false)
        && positions.stream()
            .allMatch(
                position -> position.timeMicros() != 0 && position.epoch() < backup.epoch())) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          ("every store directory is older than backup %s at epoch %d; add the directories of the"
                  + " other store nodes, or restore the backup itself")
              .formatted(backup.id(), backup.epoch()));
    }
  }

  public static String describeIncompleteShards(List<Integer> shardIds) {
    return "The directories hold too few replicas of %d shards, including %s, which may lack acknowledged writes."
        .formatted(shardIds.size(), shardIds.stream().limit(MAX_LISTED_SHARD_COUNT).toList());
  }
}
