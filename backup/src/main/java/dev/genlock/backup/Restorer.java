package dev.genlock.backup;

import dev.genlock.client.GenlockClient;
import dev.genlock.client.bulk.BlockUploader;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.row.Timestamps;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.protocol.admin.ErasureReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.registry.catalog.generation.ErasureManager;
import dev.genlock.registry.catalog.generation.RestoreManager.BackupCatalog;
import dev.genlock.registry.catalog.machine.CatalogExport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Verifies a backup, installs its catalog, writes its rows, and then makes its views readable. */
public final class Restorer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A source that expires rows this soon would grow at once while its expiry is paused. */
  private static final long MIN_APPLY_PERIOD_MICROS = 600_000_000;

  /** A file holds one shard of the old cluster, so several are needed to keep all shards busy. */
  private static final int CONCURRENT_FILE_COUNT = 24;

  /**
   * The options of {@code genlock restore}.
   *
   * @param erasureLocations exports, backups or series of backups
   */
  public record Options(
      List<DataLocation> erasureLocations,
      Map<String, String> statedRetentions,
      int skippedGenerationCount,
      boolean recordsGap) {}

  private record RowFile(CatalogReply.SourceTable table, String name) {}

  private record VerifiedFile(RowFile file, List<BlockChecksum> checksums) {}

  private final BackupDirectory directory;
  private final Options options;
  private final RowProgress progress;
  private final BackupIndex index;
  private final byte[] catalog;
  private final BackupCatalog decodedCatalog;
  private final RestoreRetentions retentions;
  private final Map<String, AdminRequest.RetentionChange> retentionChanges;
  private final List<List<Erasure>> exports;
  private final List<Erasure> backupErasures;
  private final LaterErasures laterErasures;
  private final List<VerifiedFile> verifiedFiles;

  /** Verifies every file of the backup, without a cluster. */
  public Restorer(BackupDirectory directory, Options options, RowProgress progress)
      throws IOException, InterruptedException {
    this.directory = directory;
    this.options = options;
    this.progress = progress;
    index = directory.readIndex();
    catalog = directory.readCatalog();
    decodedCatalog = CatalogExport.decodeCatalog(catalog);
    retentions =
        new RestoreRetentions(index, decodedCatalog.image().sources(), options.statedRetentions());
    retentionChanges = retentions.listChanges();
    exports = readExports(options.erasureLocations(), directory);
    backupErasures = directory.readErasures();
    laterErasures =
        new LaterErasures(
            exports,
            backupErasures,
            Timestamps.toMicros(Objects.requireNonNullElse(index.endTime(), index.time())));
    progress.startPhase("Verifying", index.countRows());
    verifiedFiles = verifyFiles();
  }

  /** Restores into an empty cluster, or one whose restore of this backup was interrupted. */
  public BackupIndex restoreBackup(GenlockClient client) throws IOException, InterruptedException {
    List<byte[]> catalogParts = CatalogReply.splitCatalog(catalog);
    checkExpiry(client);
    List<Erasure> erasures =
        laterErasures.raiseTimes(
            ErasureManager.selectRestoredErasures(
                backupErasures,
                exports,
                decodedCatalog.state().purgedErasureEpoch(),
                records -> canImportErasures(client, records)));
    int uploadedCount = catalogParts.size() - 1;
    for (int partIndex = 0; partIndex < uploadedCount; partIndex++) {
      client.callAdmin(
          new AdminRequest.UploadCatalogPart(index.id(), partIndex, catalogParts.get(partIndex)));
    }
    client.callAdmin(
        new AdminRequest.BeginRestore(
            index.id(),
            catalogParts.getLast(),
            uploadedCount,
            options.skippedGenerationCount(),
            index.getCopiedVersions(),
            retentionChanges,
            retentions.listExpiryTimes()));
    ErasureFile.importRecords(client, erasures);
    ErasureFile.waitForErasures(client, ErasureReply.State.EXECUTED);

    progress.startPhase("Writing", index.countRows());
    BlockUploader uploader = new BlockUploader(progress::addRows);
    readBlocks(
        (table, block) ->
            uploader.uploadBlock(
                block.length,
                BackupDirectory.countRows(block),
                () ->
                    client
                        .getBulkClient()
                        .writeBlockAndCountAsync(
                            table.keyspaceId(), block, ClientRequest.WriteKind.RESTORE, null)));
    uploader.awaitSavedRows();
    finishRestore(client);
    return index;
  }

  /** Returns what the operator must still do, unless nothing changed after the backup. */
  public List<String> listWarnings() {
    return options.recordsGap() ? retentions.listExpiryWarnings() : List.of();
  }

  private void checkExpiry(GenlockClient client) {
    retentions.checkExpiry(
        client.getClusterTimeMicros() + (options.recordsGap() ? MIN_APPLY_PERIOD_MICROS : 0));
  }

  private List<VerifiedFile> verifyFiles() throws IOException, InterruptedException {
    List<RowFile> files =
        index.sources().stream()
            .flatMap(
                source ->
                    source.listFileNames().stream().map(name -> new RowFile(source.table(), name)))
            .toList();
    try (Workers workers = new Workers(CONCURRENT_FILE_COUNT)) {
      return workers.runTasks(
          files,
          file ->
              new VerifiedFile(
                  file,
                  directory.verifyRows(
                      file.name(), block -> recordRows(file.table().tableId(), block))));
    }
  }

  private void recordRows(int sourceId, byte[] block) {
    laterErasures.recordRows(
        Objects.requireNonNull(decodedCatalog.image().sources().get(sourceId)).definition(), block);
    progress.addRows(retentions.recordRows(sourceId, block));
  }

  private void readBlocks(BiConsumer<CatalogReply.SourceTable, byte[]> consumer)
      throws IOException, InterruptedException {
    try (Workers workers = new Workers(CONCURRENT_FILE_COUNT)) {
      workers.runTasks(
          verifiedFiles,
          verified -> {
            RowFile file = verified.file();
            directory.readRows(
                file.name(), verified.checksums(), block -> consumer.accept(file.table(), block));
            return file;
          });
    }
  }

  private static boolean canImportErasures(GenlockClient client, List<Erasure> records) {
    try {
      if (!records.isEmpty()) {
        client.callAdmin(
            new AdminRequest.ImportErasures(records), AdminOptions.DEFAULT.withDryRun(true));
      }
      return true;
    } catch (GenlockException e) {
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      return false;
    }
  }

  private static List<List<Erasure>> readExports(
      List<DataLocation> locations, BackupDirectory backup) throws IOException {
    if (locations.isEmpty()) {
      throw GenlockException.invalidArgument(
          "--erasures is required, because the backup holds the rows of keys that were erased after it."
              + " Name the newest file of 'genlock erasures export' or the newest backup; if no key was erased since, add: --erasures "
              + backup.getLocation());
    }
    List<List<Erasure>> exports = new ArrayList<>();
    for (DataLocation location : locations) {
      FileEntry entry = location.findEntry();
      exports.add(
          entry != null && entry.isDirectory()
              ? BackupSeries.openBackup(location).readErasures()
              : ErasureFile.read(location));
    }
    return exports;
  }

  private void finishRestore(GenlockClient client) throws InterruptedException {
    BackfillTimeout timeout = new BackfillTimeout(System.nanoTime());
    while (true) {
      checkExpiry(client);
      try {
        client.callAdmin(new AdminRequest.FinishRestore(index.id(), options.recordsGap()));
        return;
      } catch (GenlockException e) {
        if (e.getCode() != ErrorCode.GENERATION_NOT_READY
            || timeout.hasExpired(
                client.callAdmin(new AdminRequest.GetNodes()).shards().unavailableCount(),
                System.nanoTime())) {
          throw e;
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
