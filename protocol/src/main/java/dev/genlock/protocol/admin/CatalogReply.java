package dev.genlock.protocol.admin;

import java.time.Instant;
import java.util.List;

/**
 * The catalog at one instant, for a backup.
 *
 * @param sources the unretired source generations, the oldest first
 * @param catalog versioned bytes that only the registry decodes
 */
@SuppressWarnings("ArrayRecordComponent")
public record CatalogReply(
    String clusterId, long epoch, Instant time, List<SourceTable> sources, byte[] catalog) {
  /** The table of the source generation {@code name@N}. A restore keeps both ids. */
  public record SourceTable(String name, int keyspaceId, int tableId) {}
}
