package dev.genlock.cli.backup;

import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CatalogReply;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code backup.json}.
 *
 * @param time the backup holds every write that was acknowledged before it
 * @param endTime when its last row had been copied; null before release 0.3.0
 * @param salvaged whether it holds the final state of a stopped cluster
 */
record BackupIndex(
    int formatVersion,
    String id,
    String clusterId,
    long epoch,
    Instant time,
    @Nullable Instant endTime,
    @Nullable Boolean salvaged,
    List<Source> sources) {
  /** Version 1 has no erasures. */
  static final int FORMAT_VERSION = 2;

  /**
   * One source generation.
   *
   * @param rowCount includes tombstones, and rows that were scanned twice
   * @param dataVersion null if the rows are of the version that the catalog serves
   */
  record Source(
      CatalogReply.SourceTable table,
      long rowCount,
      AdminRequest.@Nullable CopiedVersion dataVersion) {}

  Map<String, AdminRequest.CopiedVersion> getCopiedVersions() {
    Map<String, AdminRequest.CopiedVersion> versions = new HashMap<>();
    for (Source source : sources) {
      if (source.dataVersion() != null) {
        versions.put(source.table().name(), source.dataVersion());
      }
    }
    return versions;
  }

  long countRows() {
    return sources.stream().mapToLong(Source::rowCount).sum();
  }
}
