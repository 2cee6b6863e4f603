package dev.genlock.protocol.admin;

import dev.genlock.core.record.Copyable;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The catalog at one instant, for a backup.
 *
 * @param sources the unretired source generations, the oldest first
 * @param catalog the first part of versioned bytes that only the registry decodes
 * @param exportId names the other parts in {@link AdminRequest.GetCatalogPart}
 */
@Copyable
@SuppressWarnings("ArrayRecordComponent")
public record CatalogReply(
    String clusterId,
    long epoch,
    Instant time,
    List<SourceTable> sources,
    byte[] catalog,
    long exportId,
    int partCount)
    implements CatalogReplyBuilder.With {
  /** The size of each part but the last, which fits in one message and in one log entry. */
  public static final int PART_BYTES = 4 << 20;

  /** One further part of the catalog. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Part(byte[] bytes) {}

  /** Creates a reply with the whole catalog. */
  public CatalogReply(
      String clusterId, long epoch, Instant time, List<SourceTable> sources, byte[] catalog) {
    this(clusterId, epoch, time, sources, catalog, 0, 1);
  }

  /** Splits a catalog into at least one part. */
  public static List<byte[]> splitCatalog(byte[] catalog) {
    return IntStream.range(0, (catalog.length - 1) / PART_BYTES + 1)
        .mapToObj(
            index ->
                Arrays.copyOfRange(
                    catalog,
                    index * PART_BYTES,
                    (int) Math.min(catalog.length, (index + 1L) * PART_BYTES)))
        .toList();
  }

  public static byte[] joinParts(List<byte[]> parts) {
    ByteBuffer catalog = ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(catalog::put);
    return catalog.array();
  }

  /** The table of the source generation {@code name@N}. A restore keeps both ids. */
  public record SourceTable(String name, int keyspaceId, int tableId) {}
}
