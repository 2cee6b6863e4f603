package dev.genlock.cli.backup;

import dev.genlock.protocol.admin.CatalogReply;
import java.time.Instant;
import java.util.List;

/**
 * The content of {@code backup.json}.
 *
 * @param time the backup holds every write that was acknowledged before it
 */
record BackupIndex(
    int formatVersion,
    String id,
    String clusterId,
    long epoch,
    Instant time,
    List<Source> sources) {
  static final int FORMAT_VERSION = 1;

  /** One source generation. The count includes tombstones, and rows that were scanned twice. */
  record Source(CatalogReply.SourceTable table, long rowCount) {}

  long countRows() {
    return sources.stream().mapToLong(Source::rowCount).sum();
  }
}
