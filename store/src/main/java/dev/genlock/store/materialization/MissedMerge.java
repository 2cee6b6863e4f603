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
 * Copies the written rows of a served table to the staged one, in a shard that a forced recovery
 * has taken back to before a switch. Its {@link VersionMerge} was lost with the other replicas. The
 * shard takes no other rows meanwhile, and a new primary starts again.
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
    afterMicros =
        source.generation().dataVersions().stream()
            .filter(
                version ->
                    version.tableId() == table.getVersionId()
                        || version.tableId() == table.getStagedVersionId())
            .mapToLong(DataVersion::asOfMicros)
            .reduce(Long.MIN_VALUE, Math::max);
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
