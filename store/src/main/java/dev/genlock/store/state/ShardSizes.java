package dev.genlock.store.state;

import dev.genlock.store.archive.RowArchive;
import dev.genlock.store.disk.DiskDemand;
import dev.genlock.store.table.Table;
import java.util.Objects;
import java.util.stream.Stream;

/** Computes what a shard's rows take on disk, which for events is several times their memory. */
public final class ShardSizes {
  private ShardSizes() {}

  public static DiskDemand computeDiskDemand(ShardState state) {
    long dataBytes = 0;
    long unsavedBytes = 0;
    long switchBytes = 0;
    for (ShardTable source : state.getSources()) {
      dataBytes += source.rows.getEncodedByteCount();
      long servedBytes = getUnsavedBytes(source.rows, source.copy);
      unsavedBytes += servedBytes;
      if (source.stagedRows != null) {
        dataBytes += source.stagedRows.getEncodedByteCount();
        unsavedBytes += getUnsavedBytes(source.stagedRows, source.stagedCopy);
        switchBytes += servedBytes;
      }
    }
    for (RowArchive archive : streamArchives(state).toList()) {
      dataBytes += archive.getEncodedByteCount();
      unsavedBytes += archive.getUnsavedByteCount();
    }
    return DiskDemand.ofShard(dataBytes, unsavedBytes, switchBytes);
  }

  /** See {@link RowArchive#needsPurge}. A damaged archive cannot be rewritten. */
  public static boolean needsPurge(ShardState state) {
    return streamArchives(state).anyMatch(RowArchive::needsPurge)
        && streamArchives(state).noneMatch(RowArchive::isDamaged);
  }

  private static Stream<RowArchive> streamArchives(ShardState state) {
    return state.getArchiveIds().stream().map(id -> Objects.requireNonNull(state.findArchive(id)));
  }

  private static long getUnsavedBytes(Table rows, TableCopy copy) {
    return copy.findParts(rows) != null ? 0 : rows.getEncodedByteCount();
  }
}
