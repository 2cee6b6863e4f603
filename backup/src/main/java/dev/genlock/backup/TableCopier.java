package dev.genlock.backup;

import dev.genlock.client.bulk.BulkClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies a source generation's rows into a backup, with one file for each shard. A shard whose
 * table has not changed since the base backup is not read. Thread-safe.
 */
final class TableCopier {
  private final BulkClient client;
  private final BackupDirectory directory;
  private final @Nullable BackupDirectory base;
  private final Map<String, BackupIndex.ShardFile> baseFilesByName = new HashMap<>();
  private final Workers workers;
  private final RowProgress progress;

  /** {@code base} must be a backup of the same cluster. */
  TableCopier(
      BulkClient client,
      BackupDirectory directory,
      @Nullable BackupDirectory base,
      Workers workers,
      RowProgress progress)
      throws IOException {
    this.client = client;
    this.directory = directory;
    this.base = base;
    this.workers = workers;
    this.progress = progress;
    for (BackupIndex.Source source :
        base == null ? List.<BackupIndex.Source>of() : base.readIndex().sources()) {
      for (BackupIndex.ShardFile file :
          Objects.requireNonNullElse(source.shardFiles(), List.<BackupIndex.ShardFile>of())) {
        baseFilesByName.put(BackupIndex.formatFileName(source.table(), file.shardId()), file);
      }
    }
  }

  /** Scans a shard again after its failover, and all shards after a reshard. */
  List<BackupIndex.ShardFile> copyTable(CatalogReply.SourceTable table)
      throws IOException, InterruptedException {
    Map<Integer, BackupIndex.ShardFile> filesByShardId = new ConcurrentSkipListMap<>();
    List<Integer> shardIds = List.of();
    List<Integer> remainingIds = List.of();
    do {
      List<Integer> currentIds = client.fetchShardIds(table.keyspaceId());
      if (!currentIds.equals(shardIds)) {
        deleteFiles(table, filesByShardId.values());
        filesByShardId.clear();
        shardIds = currentIds;
        remainingIds = currentIds;
      }
      workers.runTasks(
          remainingIds,
          shardId -> {
            try {
              filesByShardId.put(shardId, copyShard(table, shardId));
            } catch (GenlockException e) {
              if (e.getCode() != ErrorCode.CONFLICT) {
                throw e;
              }
            }
            return shardId;
          });
      remainingIds =
          shardIds.stream().filter(shardId -> !filesByShardId.containsKey(shardId)).toList();
    } while (!remainingIds.isEmpty());
    return filesByShardId.values().stream().filter(file -> file.rowCount() > 0).toList();
  }

  void deleteFiles(CatalogReply.SourceTable table, Collection<BackupIndex.ShardFile> files)
      throws IOException {
    for (BackupIndex.ShardFile file : files) {
      directory.deleteRows(BackupIndex.formatFileName(table, file.shardId()));
      progress.addRows(-file.rowCount());
    }
  }

  private BackupIndex.ShardFile copyShard(CatalogReply.SourceTable table, int shardId)
      throws IOException {
    String fileName = BackupIndex.formatFileName(table, shardId);
    BackupIndex.ShardFile baseFile = baseFilesByName.get(fileName);
    String knownVersion = baseFile == null ? null : baseFile.tableVersion();
    ClientReply.ScanPage page = awaitPage(fetchPage(table, shardId, null, knownVersion));
    if (base != null
        && baseFile != null
        && knownVersion != null
        && knownVersion.equals(page.tableVersion())) {
      if (directory.tryReuseRows(base, fileName, baseFile.objectTag())) {
        progress.addRows(baseFile.rowCount());
        return new BackupIndex.ShardFile(
            shardId, baseFile.rowCount(), knownVersion, true, directory.findObjectTag(fileName));
      }
      page = awaitPage(fetchPage(table, shardId, null, null));
    }
    // A table without rows gets no file.
    ClientReply.ScanPage firstPage = page;
    while (page.rows().length == 0 && page.next() != null) {
      page = awaitPage(fetchPage(table, shardId, page.next(), null));
    }
    ClientReply.ScanPage firstRows = page;
    long rowCount =
        page.rows().length == 0
            ? 0
            : directory.writeRows(fileName, writer -> copyPages(table, shardId, firstRows, writer));
    return new BackupIndex.ShardFile(
        shardId,
        rowCount,
        firstPage.tableVersion(),
        false,
        rowCount == 0 ? null : directory.findObjectTag(fileName));
  }

  private void copyPages(
      CatalogReply.SourceTable table,
      int shardId,
      ClientReply.ScanPage firstPage,
      RowFileWriter writer) {
    for (ClientReply.ScanPage page = firstPage; ; ) {
      // The next page travels while this one is written.
      CompletableFuture<ClientReply.ScanPage> next =
          page.next() == null ? null : fetchPage(table, shardId, page.next(), null);
      long previousCount = writer.getRowCount();
      writer.addBlock(page.rows());
      progress.addRows(writer.getRowCount() - previousCount);
      if (next == null) {
        return;
      }
      page = awaitPage(next);
    }
  }

  private CompletableFuture<ClientReply.ScanPage> fetchPage(
      CatalogReply.SourceTable table,
      int shardId,
      ClientRequest.@Nullable ScanCursor cursor,
      @Nullable String knownVersion) {
    return client.fetchPageAsync(
        table.keyspaceId(), new ClientRequest.Scan(shardId, table.tableId(), cursor, knownVersion));
  }

  private static ClientReply.ScanPage awaitPage(CompletableFuture<ClientReply.ScanPage> page) {
    try {
      return page.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof GenlockException known ? known : e;
    }
  }
}
