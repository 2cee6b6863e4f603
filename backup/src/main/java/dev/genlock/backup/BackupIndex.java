package dev.genlock.backup;

import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CatalogReply;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code backup.json}.
 *
 * @param time the backup holds every write that was acknowledged before it
 * @param endTime when its last row had been copied; null before release 0.3.0
 * @param salvaged whether it holds the final state of a stopped cluster
 * @param resumedSourceIds the sources whose expiry is paused in the catalog, but removed rows
 *     before {@code endTime}; null before release 0.4.1
 */
public record BackupIndex(
    int formatVersion,
    String id,
    String clusterId,
    long epoch,
    Instant time,
    @Nullable Instant endTime,
    @Nullable Boolean salvaged,
    @Nullable List<Integer> resumedSourceIds,
    List<Source> sources) {
  /** Version 1 has no erasures, and version 2 has no {@link ShardFile}s. */
  static final int FORMAT_VERSION = 3;

  /**
   * One source generation.
   *
   * @param rowCount includes tombstones
   * @param dataVersion null if the rows are of the version that the catalog serves
   * @param shardFiles null if one file has all rows, as after a salvage
   */
  public record Source(
      CatalogReply.SourceTable table,
      long rowCount,
      AdminRequest.@Nullable CopiedVersion dataVersion,
      @Nullable List<ShardFile> shardFiles) {
    List<String> listFileNames() {
      return shardFiles == null
          ? List.of(formatFileName(table))
          : shardFiles.stream().map(file -> formatFileName(table, file.shardId())).toList();
    }
  }

  /**
   * The rows of a source in one shard, which has at least one.
   *
   * @param tableVersion from the first page of the scan
   * @param reused whether the file was taken over from an earlier backup
   * @param objectTag the file's ETag when it was written to S3
   */
  public record ShardFile(
      int shardId,
      long rowCount,
      @Nullable String tableVersion,
      boolean reused,
      @Nullable String objectTag) {}

  static String formatFileName(CatalogReply.SourceTable table) {
    return "source-" + table.tableId() + ".rows";
  }

  static String formatFileName(CatalogReply.SourceTable table, int shardId) {
    return "source-" + table.tableId() + "-" + shardId + ".rows";
  }

  /** Returns the rows that were taken over from an earlier backup. */
  public long countReusedRows() {
    return sources.stream()
        .map(Source::shardFiles)
        .filter(Objects::nonNull)
        .flatMap(List::stream)
        .filter(ShardFile::reused)
        .mapToLong(ShardFile::rowCount)
        .sum();
  }

  Map<String, AdminRequest.CopiedVersion> getCopiedVersions() {
    Map<String, AdminRequest.CopiedVersion> versions = new HashMap<>();
    for (Source source : sources) {
      if (source.dataVersion() != null) {
        versions.put(source.table().name(), source.dataVersion());
      }
    }
    return versions;
  }

  public long countRows() {
    return sources.stream().mapToLong(Source::rowCount).sum();
  }
}
