package dev.genlock.backup;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.Timestamps;
import dev.genlock.location.DataLocation;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.protocol.admin.HistoryReply;
import dev.genlock.protocol.admin.StatusReply;
import dev.genlock.registry.catalog.machine.CatalogExport;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Copies the catalog and then the source rows. In that order, the saved writer positions never
 * claim a row that the backup lacks.
 */
public final class BackupWriter {
  private static final int MAX_EXPORT_ATTEMPT_COUNT = 3;
  private static final int CONCURRENT_SHARD_COUNT = 12;

  private final GenlockClient client;
  private final RowProgress progress;
  private final CatalogReply catalog;

  /** Begins a backup by exporting the catalog. */
  public BackupWriter(GenlockClient client, RowProgress progress) {
    this.client = client;
    this.progress = progress;
    catalog = fetchCatalog(client);
  }

  /** Returns the cluster's time at the start of the backup. */
  Instant getStartTime() {
    return catalog.time();
  }

  /** Writes to an empty directory, and takes over the files of {@code base} that are current. */
  public BackupIndex writeBackup(DataLocation output, @Nullable BackupDirectory base)
      throws IOException, InterruptedException {
    checkBase(base);
    return writeFiles(BackupDirectory.create(output), base);
  }

  void checkBase(@Nullable BackupDirectory base) throws IOException {
    if (base != null && !base.readIndex().clusterId().equals(catalog.clusterId())) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "%s is a backup of cluster %s, not of %s; name another directory"
              .formatted(base.getLocation(), base.readIndex().clusterId(), catalog.clusterId()));
    }
  }

  BackupIndex writeFiles(BackupDirectory directory, @Nullable BackupDirectory base)
      throws IOException, InterruptedException {
    StatusReply status = client.callAdmin(new AdminRequest.GetStatus(null, List.of(), List.of()));
    progress.startPhase(
        "Copying", status.sources().stream().mapToLong(StatusReply.Source::rowCount).sum());
    List<BackupIndex.Source> sources;
    try (Workers workers = new Workers(CONCURRENT_SHARD_COUNT)) {
      sources =
          new RowCopier(
                  client,
                  new TableCopier(client.getBulkClient(), directory, base, workers, progress))
              .copySources(catalog.sources());
    }
    CatalogReply finalCatalog = fetchCatalog(client);
    List<Integer> resumedSourceIds = checkRetentions(catalog, finalCatalog);
    checkRecoveries(catalog.epoch(), CatalogExport.decodeCatalog(finalCatalog.catalog()).history());
    // These include the erasures of rows that were copied meanwhile.
    List<Erasure> erasures = client.callAdmin(new AdminRequest.ExportErasures()).records();
    return directory.writeCatalog(
        catalog, sources, erasures, finalCatalog.time(), false, resumedSourceIds);
  }

  /**
   * Throws CONFLICT if {@code history} has a shard recovery after {@code savedEpoch}. The saved
   * catalog does not contain that recovery's gap, although the shard may have been copied after it.
   */
  static void checkRecoveries(long savedEpoch, List<HistoryReply.Entry> history) {
    for (HistoryReply.Entry entry : history) {
      if (entry.epoch() > savedEpoch && entry.action().equals(HistoryReply.RECOVER_SHARD)) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            entry.summary() + " was recovered during the backup; start a new backup");
      }
    }
  }

  /**
   * Refuses if a source may have removed rows that the retention in {@code savedCatalog} keeps.
   * Returns {@link BackupIndex#resumedSourceIds}.
   */
  static List<Integer> checkRetentions(CatalogReply savedCatalog, CatalogReply finalCatalog) {
    List<Integer> resumedSourceIds = new ArrayList<>();
    long nowMicros = Timestamps.toMicros(finalCatalog.time());
    Map<Integer, SourceGeneration> finalSources =
        CatalogExport.decodeCatalog(finalCatalog.catalog()).image().sources();
    for (SourceGeneration saved :
        CatalogExport.decodeCatalog(savedCatalog.catalog()).image().sources().values()) {
      SourceGeneration current = finalSources.get(saved.id());
      if (current == null || hasShorterRetention(saved, current, nowMicros)) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            "source %s@%d %s during the backup; start a new backup"
                .formatted(
                    saved.definition().name(),
                    saved.number(),
                    current == null ? "was retired" : "got a shorter retention"));
      }
      if (computeExpiryMicros(current, nowMicros) > computeExpiryMicros(saved, nowMicros)) {
        resumedSourceIds.add(saved.id());
      }
    }
    return resumedSourceIds;
  }

  /** The end of a pause of the expiry confirms the saved retention, and so does not count. */
  static boolean hasShorterRetention(
      SourceGeneration saved, SourceGeneration current, long nowMicros) {
    return computeExpiryMicros(current, nowMicros)
        > computeExpiryMicros(saved.withExpiryPausedAtMicros(null), nowMicros);
  }

  /** Returns the event time before which any retention so far may have removed rows. */
  private static long computeExpiryMicros(SourceGeneration source, long nowMicros) {
    return Math.max(
        source.getRetentionFloorMicros(nowMicros),
        Objects.requireNonNullElse(source.expiredBeforeMicros(), Long.MIN_VALUE));
  }

  /** Returns the whole catalog. A new leader has no export of the old one, so that starts again. */
  private static CatalogReply fetchCatalog(GenlockClient client) {
    for (int attempt = 1; ; attempt++) {
      CatalogReply first = client.callAdmin(new AdminRequest.ExportCatalog());
      List<byte[]> parts = new ArrayList<>(List.of(first.catalog()));
      try {
        while (parts.size() < first.partCount()) {
          parts.add(
              client
                  .callAdmin(new AdminRequest.GetCatalogPart(first.exportId(), parts.size()))
                  .bytes());
        }
        return new CatalogReply(
            first.clusterId(),
            first.epoch(),
            first.time(),
            first.sources(),
            CatalogReply.joinParts(parts));
      } catch (GenlockException e) {
        if (e.getCode() != ErrorCode.CONFLICT || attempt == MAX_EXPORT_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }
}
