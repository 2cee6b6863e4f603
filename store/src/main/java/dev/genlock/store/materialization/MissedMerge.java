package dev.genlock.store.materialization;

import dev.genlock.core.image.DataVersion;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowOrder;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.TableIds;
import dev.genlock.store.state.VersionScan;

/**
 * Copies the rows of a served table to the staged one, in a shard that a forced recovery has taken
 * back to before a switch. The staged version's rows were lost with the other replicas, so the
 * shard keeps its older ones, as for any lost write. It takes no other rows meanwhile, and a new
 * primary starts again.
 */
final class MissedMerge {
  private final ShardState state;
  private final VersionScan scan;
  private final int stagedTableId;
  private final long afterMicros;

  MissedMerge(ShardState state, IndexedSource source, ShardTable table) {
    this.state = state;
    scan = new VersionScan(state, source.getId(), table.getVersionId());
    stagedTableId = TableIds.toStaged(source.getId());
    long servedMicros = findAsOfMicros(source, table.getVersionId());
    // A switch to an earlier time undoes a load, whose rows would pass for written ones.
    afterMicros =
        servedMicros > findAsOfMicros(source, table.getStagedVersionId())
            ? servedMicros
            : Long.MIN_VALUE;
  }

  /** Returns {@code Long.MIN_VALUE} for a version that has expired. */
  private static long findAsOfMicros(IndexedSource source, int versionId) {
    return source.generation().dataVersions().stream()
        .filter(version -> version.tableId() == versionId)
        .mapToLong(DataVersion::asOfMicros)
        .findFirst()
        .orElse(Long.MIN_VALUE);
  }

  boolean isFinished() {
    return scan.isFinished();
  }

  /** Adds the next page to the node's entry. Records keep their derived columns. */
  void addPage(NodeContext node, int pageBytes) {
    EntryBuilder entry = node.entry;
    RowBlockWriter page = node.clearScannedRows();
    scan.readPage(pageBytes, stagedTableId, page);
    for (RowBlockReader row = page.createReader(); row.next(); ) {
      byte[] buffer = row.getBuffer();
      int offset = row.getRowOffset();
      int length = row.getRowLength();
      long keyHash = row.computeKeyHash();
      if (RowTrailer.getOrderMicros(buffer, offset, length) > afterMicros
          && (!entry.findCurrentRow(state, stagedTableId, keyHash, row)
              || RowOrder.compare(
                      buffer,
                      offset,
                      length,
                      entry.currentRow,
                      entry.currentOffset,
                      entry.currentLength)
                  > 0)) {
        entry.addSourceRow(stagedTableId, keyHash, row, buffer, offset, length);
      }
    }
  }
}
